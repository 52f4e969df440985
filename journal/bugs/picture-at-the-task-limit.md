# Near the limit on tasks, a picture aborted the peer or was called damaged

**Found by** the tester of inputs, a model.

**How it showed.** With no task to spare, one search by picture ended the peer. With three, a sound JPEG got 400, "it is damaged".

**Cause.** Neither the queue of pictures nor the thumbnail expected a thread to be refused. Trying 13 kinds of file at seven limits showed more: WebP and AVIF were called damaged, and HEIC waited for ever.

**Fix.** A queue without a thread answers `busy`, and the thumbnail is made in the calling thread. The extractor has its own `pthread_create`, which counts refusals. After one, an unreadable picture is `busy`.

**What failed.** We first went by the libraries' errors. That left WebP and AVIF damaged, and HEIC still hung.

**Cost.** At the limit, a file that is truly damaged is `busy` too.

**Tests.** Those of `tests/system/test_task_limit.py`, which all failed without the fix.
