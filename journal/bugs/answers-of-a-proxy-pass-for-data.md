# A proxy's own answer passed for data, or for an acknowledgement

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. The fixer, a model, reproduced it, and found the case of JSON.

**How it showed.** `words --export` and `get --thumbnail` overwrote their file with a proxy's page, or with a body that it had cut off, and exited with 0.
`publish`, `leave` and Python's `edit` reported success for any JSON object with the status 200.

**Cause.** Only the status was checked, and that JSON was an object.

**Fix.** A download must be a whole vocabulary or JPEG, and have a stated length or end, before its file is touched. An answer to a write must have the field that a peer's has, in the commands, Python and the page.
`Mosaic-Clock` is not required, since a proxy may drop that header.

**A gap,** found by the tester of the clients' fixes, a model: a gateway's `{"id": "req-81"}` still passed. All clients now need an id of 32 hexadecimal digits, so a gateway's id of just that form still passes.
We tried to demand the image's own id in the commands, and gave that up: the tests' stand-in for a peer cannot compute it from features.
The last tester of the clients, a model, showed that gap with the form of nginx's `$request_id`. No further field can be required, since a peer's answer to a plain publish has only `id`.

**What cannot be told.** A vocabulary that is cut exactly between two records, by a proxy which then states the shorter length. It is a valid, smaller seed.

**Tests.** `tests/system/test_proxies.py`. Nine cases of the commands and Python failed without the fix, and two are controls. The page's check has no test.

**Cost.** Downloads fail behind a proxy that ends its bodies only by closing the connection.

**Closed.** Peers now add `"saved": true` to the answer to a write, and the commands, Python and the page require that in the place of the id's form. Requiring `publisher` was also proposed,
but a removal and a note have no use for one, and a field with one meaning is easier to ask of other clients. The expected failure passes, and the page's check has a test.
