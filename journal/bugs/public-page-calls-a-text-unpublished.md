# On the public port, a file that is no picture was "no longer published"

**Found by** the tester of the web page, a model.

**How it showed.** A visitor chose a PDF or a text file, and got that message.

**Cause.** The page asked `/v1/status` whether the peer reads pictures, and showed that request's 404.

**Fix.** The refusal's own message tells it.

**Cost.** None.

**Test.** `test_a_visitor_is_told_that_a_text_is_no_picture` in `tests/web/test_visitors.py`.
