# `device.activate()` dropped `--out`

**How it showed.** A script for the C++ mode with `device.reinit(); device.activate()` between three simulations kept one, with the exit code 0. With `directory=` it ended with a `UsageError`.

**Found by.** Three independent searches.

**Cause.** Only `set_device` went through the stand-in for the C++ mode. `activate` reached the device itself, which replaced all options. `set_device("runtime")` and `set_device("ranvier")` in the script lost them too.

**Fix.** The device keeps the command's options apart, and lays them over those of each activation. `device.activate()` also keeps those of `set_device`.

**Test.** `test_the_commands_options_outlast_each_way_to_choose_a_device` and `test_the_options_of_set_device_outlast_another_activation` in `tests/brian/test_options.py`.

**Cost.** None.
