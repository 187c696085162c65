# A URL in a `Path` became a local folder

**How it showed.** `Path("s3://bucket/run")` as a store made the folder `s3:`, so the run was not where its user thought.

**Found by.** A tester of the Python package.

**Cause.** A `Path` joins two slashes into one.

**Fix.** Python and `Store::open` refuse a place that begins with `s3:/` and is no URL.

**Test.** `test_a_url_that_a_path_has_spoilt_is_not_taken_for_a_folder` in `tests/package/test_model.py`.

**Cost.** A store that was made so is named by its absolute path.
