# A stray `connect` blocked a live simulation for good

**How it showed.** A notebook's cell was run twice. Every later `run` was refused with "leave that as it was", but nothing removes a projection.

**Found by.** An independent test that carried out an ordinary study.

**Cause.** `connect` and `add_population` cannot know whether a `reset` follows, so the refusal came at the next call, and left the addition in the model.

**Fix.** That call takes the additions out, and its refusal says so and names `reset`. Refusing `connect` itself would break scripts that connect and then reset. Going on without the projection, with a warning, would give results of another network than the script has built.

**Test.** `test_a_stray_addition_is_refused_once_and_taken_out` in `tests/package/test_fixed_calls.py`.

**Cost.** A script that catches the refusal and then resets has to make its addition again.
