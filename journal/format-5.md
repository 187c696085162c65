# Format 5

**Decision.** New runs have format 5, since their models can have keys that dba2d284 does not know. That release now says "has format 5" of them.
All records of a run have the format of its header, so a run of format 4 stays readable to dba2d284 when it is extended, repaired or restored.

The run log keeps format 4. Had it risen, one `--overwrite` would have locked dba2d284 out of a store whose trimmed run only it can compute.
Tried with that release: beside a current run of format 5 its `status` fails, and its `restore STORE RUN` brings the trimmed run back.
