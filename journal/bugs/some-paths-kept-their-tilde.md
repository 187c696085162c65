# `model.save("~/model.toml")` made a folder called `~`

**How it showed.** `rv.run` of the same path then ran the old model in the home.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** `Model.save`, `Model.load`, `FromParquet`, `sonata.load` and the `model` of a sweep's point did not expand `~`. The other calls did.

**Fix.** All go through `_command.location`. A point's file is only expanded, since it may name the point's runs.

**Test.** `test_each_path_may_begin_with_the_home` in `tests/package/test_fixed_calls.py`.

**Cost.** None.
