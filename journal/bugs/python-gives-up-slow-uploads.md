# Python could not send a picture whose upload took over two minutes

**Found by** the tester of the clients, a model, with a scan of 45 MB on a line of 2 Mbit/s.

**How it showed.** `publish` raised `TimeoutError` after 120 s, while data flowed steadily.

**Cause.** A socket's timeout bounds the whole of one `sendall`.

**Fix.** The body is sent in pieces, so the timeout bounds each pause.

**Tests.** `tests/system/test_slow_lines.py`, with a shorter timeout and a server that reads slowly. It failed without the fix. The tester's case takes minutes, and is not in the repository.

**Cost.** None was measured.
