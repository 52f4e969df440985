# Python's `replace=True` removed unrelated works and later pages

**Found by** the tester of the clients, a model.

**How it showed.** `prints/0001.jpg` replaced `paintings/0001.jpg`, and an unchanged album replaced its own pages 2 and 3.

**Cause.** The client made up the name from the path, and the peer replaced by one page of several.

**Fix.** `replace=True` needs a `name`, and the peer refuses it for a document unless a page is given. The tester's script now accepts a
refusal, and also tries the album with a name.

**Cost.** Programs that gave `replace=True` without a name must give one.

**Test.** `tests/end_to_end/test_syncs.py`: `test_python_replaces_only_by_a_chosen_name_and_never_a_whole_document`. It failed before the
fix.
