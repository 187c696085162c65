"""The bugs that are still open, as expected failures. docs/known-issues.md lists them.

The README lists instead any that loses a run, gives a wrong result or lets others in.

A test asserts the right behaviour with `require`, and its docstring says what happens instead, and why.
A control is the same test without the trigger. Once a bug is fixed, its test moves beside the others of
its subject, and its entry is deleted.
"""
