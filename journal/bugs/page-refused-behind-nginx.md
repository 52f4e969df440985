# The page was refused behind nginx on another port

**Found by** the tester of the clients, a model.

**How it showed.** With nginx's usual `proxy_set_header Host $host`, on a port other than 80 or 443, the page could neither search nor publish. It works with `$http_host`.

**Cause.** `$host` lacks the port, so the page's origin is not the peer's. The manual asked for the `Host` header, and did not say that the port matters.

**Fix.** The manual names the setting. The check is as it was, since another port of one host is another origin. There is no test.
