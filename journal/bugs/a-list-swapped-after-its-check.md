# A list that was swapped after its check published a private file

**How it showed.** The owner of a model's connection list made its name a link to the user's private key while the launch began. The key lay in the store for a moment, for all to read.

**Found by.** The audit of e943d4d.

**Cause.** The list was copied by its name, and the copy was checked afterwards.

**Fix.** The file is opened once. Its rows are checked, and then it is copied, both through that descriptor. Also, a copy in a directory is first opened by the backend, so that a pipe in its place does
not hang `verify` or `synapses`.

**Test.** `a_file_that_took_the_place_of_a_list_is_never_written_to_the_store` and `a_pipe_in_the_place_of_a_copy_holds_nobody_up`.

**Cost.** A list is read once more when a store first gets it.
