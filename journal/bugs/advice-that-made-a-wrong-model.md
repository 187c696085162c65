# Advice that made a wrong model

**How it showed.** `dv/dt = −v/tau`, with the minus of a paper, was refused with "remove it". Without the minus the equation is valid, and grows.
An infinite `V_th` was refused with "leave out a bound that you do not want". Without it the threshold is -55 mV, and the neuron fires.
A no-break space in a TOML file gave "invalid unquoted key" at a line that looked right, and `newton` was refused for not being an SI unit.

**Found by.** Trying public bug reports of other simulators on Ranvier.

**Cause.** "Remove it" was the fallback of several messages. It is sound only where the thing has no effect.

**Fix.** Every message that said "remove" or "leave out" was read again. Those that remain concern things without an effect, or bounds whose default is
"none". A character outside ASCII is named with its code, and with the plain one to type if it has a twin. Reading the twin in its place was the other option. It would have been
a guess for the dashes, of which some are hyphens, and a second spelling of every operator for ever. The same function serves equations, quantities, TOML and JSON.
`%=`, `//=`, `**=`, `t_in_timesteps`, `newton` and `pascal` were simple, and now work. Temporary variables were not: a statement is lowered in terms of the state
before it, so a temporary would have to be a hidden variable, and a misspelt name would become one in silence.

**Tests.** `mistakes_are_explained` in `crates/equations`, and `bad_text_is_located` in `crates/model`.

**Cost.** None.
