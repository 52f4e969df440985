# Python saved an empty cell as the text "nan"

**Found by** the tester of the clients, a model, as a lead.

**Cause.** Tables that are read with pandas have NaN for an empty cell, and the client made a string of any value.

**Fix.** NaN is refused before anything is sent. It could mean either to keep the text or to clear it.

**Cost.** None known.

**Test.** A case among the refusals in `tests/end_to_end/test_python_client.py`. It failed without the fix.
