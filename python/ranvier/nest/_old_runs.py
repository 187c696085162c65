"""A script that goes on with a run of numerics 7 has to make the model and the edits that it made then.

Where the translation has changed although its results were right, the code asks `is_resumed`. A script whose
results were wrong makes another model all the same, which its store refuses.
"""

# Whether the store of the present segment has such a run. Parameters are evaluated without a network.
is_resumed = False
# Whether the script has `overwrite`, by which it asks to compute anew what that release may have got wrong.
is_overwritten = False
