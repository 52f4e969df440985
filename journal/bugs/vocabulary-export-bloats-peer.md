# 150 requests for the vocabulary stopped a peer and took 1.6 GiB

**Found by** the tester of inputs, a model. They needed no token.

**Cause.** Each built the file anew, and the server kept two copies of every answer until it was read. Only requests' bodies had a budget.

**Fix.**

- Answers over 16 KiB share a budget of 64 MiB, past which they are `busy`, and must be read at the pace that a body must be sent. A write's answer is smaller, unless its texts are nearly all control characters.
- An answer is no longer copied for sending, and exports that overlap share one file.
- What is built over several round trips has a bound too. A page of a catalogue ends at 512 KiB of text, and the routes for catalogues, peers and words each take a limited number at once.
- Audits need no token, and could take all 128 places that removals share with them. They may have 96.

**Cost.** About ten slow readers of a large vocabulary make other answers over 1 MiB `busy`.

**Test.** `Server.AnswersThatAreNotReadLeaveRoomForSmallOnes`, which failed before.
