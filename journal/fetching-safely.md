# Fetching what a stranger names

## The problem

`mosaic publish --iiif URL` fetched every address in the document, and followed every redirect. So its author could name a camera or an intranet
server of the user's, and get its thumbnail published. In a closed network namespace, all 28 combinations of four ways and seven spellings of a private host were fetched.

## Options

| option | |
| --- | --- |
| Only the host that the user gave | Most IIIF manifests keep their pictures on another host, so everyone would switch it off. |
| No private address at all | A museum's own image server is often private. |
| Check the names, and let `curl` follow redirects | A public name may have a private address, and `0x7f.1` is one. |
| Ask `curl` afterwards whom it talked to | The request has been made by then, and a `GET` can have effects. |
| Link libcurl, and refuse in its socket callback | The neatest check, but every peer would carry the library. |
| **Trust follows the chain** | Chosen. |

A link may lead into the user's network only if the user gave it, or only hosts of that network have led to it. Trusting the first host alone would not do, since a
private collection may name a public manifest. The command looks up each host, pins `curl` to those addresses, and follows redirects itself. That costs one more process for each redirect.

`--allow-host` is for an institution whose public names have private addresses from within. It admits one host, and passes no trust on.

## What it cannot see

- An intranet with public addresses, beyond this machine's own subnets.
- What a proxy makes of a name. The command checks its own lookup, and refuses a name that it cannot look up.
- Who wrote a CSV manifest. So its rows [no longer count](bugs/manifest-row-reaches-a-private-host.md) as the user's word.

The pinning has no test, since that needs a name server which changes its answer.
