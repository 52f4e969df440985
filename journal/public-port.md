# The public port

## The problem

A museum could not put a search on its website. A request from another origin was 403, even for a thumbnail in an `<img>`. The manual's way, a proxy,
would also have exposed the volunteers' addresses, the metrics and every catalogue, with no limit for each client.

## Choices

None of these was measured. They follow from what can go wrong.

| question | chosen | instead of |
| --- | --- | --- |
| where | a second port | CORS on the usual one, where each new route would be public until someone thought of it |
| which routes | those that name their public parameters in the one table of routes | a list of paths in front, which would miss `exhaustive` in a form's field. That multiplies a search's cost by about ten |
| the page | the usual one, with a shorter list of views | a second page, which would repeat the search view |
| over the limit | `busy` | 429, which no client of ours knows |

**Who is a visitor?** A site with HTTPS needs a proxy, behind which all visitors have one address. An option to trust `X-Forwarded-For` would be
forgotten, and then one visitor could stop all. So the header counts whenever the connection comes from an address that the Internet does not route,
and only its last entry, which the proxy wrote. A visitor on the peer's own network can thus evade the limit. The limit for all visitors still holds.

**A rate is not enough.** An upload holds its announced size from its first byte, so nine slow ones of 32 MiB would have taken all the room for large pictures.
Hence four searches at once for each visitor, counted from the request's head. The 16 for all are counted only once the body has come, or four
slow visitors could hold them.

The limit of connections has no test, since it needs an address on the Internet.
