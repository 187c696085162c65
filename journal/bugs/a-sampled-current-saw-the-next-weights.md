# A sampled current depended on the layout in the step of an assignment

**Seen.** A random model in `an_edit_in_place_gives_the_bits_of_an_engine_that_is_built_anew` gave five other samples of `I_syn_ex` on another layout, all in steps
after which the model assigned plastic weights. Spikes and state were equal.

**Cause.** That current shows the input of the next step. Within a stretch its sample waits for that input, which already has the assigned weights. At a stretch's
end it comes from a preview, with the old ones.

**Fix.** The threads meet at every assignment to weights, as they did for lists. So the sample always has the old weights, as it has before a script's edit. The case is kept as a regression.

**Its kind.** A second reader went through all else that can happen between a preview and its step: a sweep, a lazy synapse that catches up, an edit, and a change of the model. The threads meet at each of those on any layout.
A modulator's spike is in the preview. A saved seed stops showing the fault once the random models change, so a plain test now shows it too, for a weight and for another variable.
