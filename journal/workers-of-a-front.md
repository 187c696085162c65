# Workers of a front

**The first entry of `sys.path` installs the front in any worker that unpickles it. A worker of NEST or PyNN that inherits a folder gets a new one below it.**

## How the front gets there

A worker that is spawned imports the script again, and Python has no hook before that.

| | `multiprocessing` | joblib | against it |
|---|---|---|---|
| give `__main__` the name of a module of ours | yes | no | joblib does not import the script, so its workers would run on NEST in silence |
| a `sitecustomize` on `PYTHONPATH` | yes | yes | It runs in every Python that the script starts, hides the site's own, and is skipped under `-I` |
| wrap `spawn.get_preparation_data` | yes | no | joblib has its own copy |
| a subclass of `str` in `sys.path`, with a `__reduce__` | yes | yes | It rests on both sending `sys.path` in a pickle, before they import anything |

The last is 20 lines, and changes no environment. `sys.argv` travels in the same way, but scripts replace it. A fork server of Python 3.14 would import the script before any pickle, so its list of modules to load is set to the front.

A script that names its own modules in `set_forkserver_preload`, or starts another Python by `subprocess`, gets the other simulator there.

## The stores of workers

| a worker's folder is named by | resumes | against it |
|---|---|---|
| its number | seldom | A pool gives the task to another worker next time, whose store refuses it |
| the digest of its first model | yes | Tasks with one warm-up and different later stages share a store, and the second is refused in a first pass |
| the time and a random number | no | A script that is run again computes again, and adds folders |

The last can neither refuse nor mix results. A task that calls `setup` with a folder of its own resumes as before.

A pool ends its workers by a signal, so no finalizer runs. Their machines commit, and the last network's store says `stopped` unless the task ends with `ResetKernel`. Temporary folders of a worker are removed by the shell that already did so for a killed script under a launcher.

**Test.** `tests/pynest/test_stores.py`, with all three ways to start a worker.
