# Python took a proxy's 502 for success

**Found by** the tester of the clients, a model.

**How it showed.** `edit` returned although the peer was down, or raised an error of the JSON parser.

**Cause.** The status was never looked at.

**Fix.** Only a 200 with a JSON object is a success. A 503 is `busy`, and any other answer that is not a peer's refusal raises `OSError`.

**Cost.** None.

**Test.** `tests/end_to_end/test_lost_answers.py`: `test_python_takes_no_answer_of_a_proxy_for_success`. It failed before the fix.
