"""The examples of docs/website.md, as they stand there."""

import re
import socket
import subprocess
from contextlib import contextmanager, suppress

from local_network import REPOSITORY, wait_for


def example(language):
    return re.search(rf"```{language}\n(.*?)```", (REPOSITORY / "docs/website.md").read_text(), re.DOTALL)[1]


def write_manuals_page(folder, peer_url):
    page = example("html").replace("https://search.museum.example", peer_url)
    (folder / "index.html").write_text(f"<main>{page}</main>")


@contextmanager
def manuals_nginx(folder, address, public_address):
    """Only the addresses and the certificate's folder differ from the manual's."""
    making = "openssl req -x509 -newkey rsa:2048 -nodes -keyout privkey.pem -out fullchain.pem -subj /CN=museum"
    subprocess.run(making.split(), cwd=folder, check=True, capture_output=True)
    server = example("nginx").replace("/etc/letsencrypt/live/search.museum.example", str(folder))
    server = server.replace("listen 443", f"listen {address}").replace("127.0.0.1:7102", public_address)
    scratch = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = "daemon off; master_process off; pid nginx.pid; events {}"
    (folder / "nginx.conf").write_text(f"{settings} http {{ access_log off; {scratch}\n{server} }}")
    host, port = address.split(":")

    def listens():
        with suppress(OSError), socket.create_connection((host, int(port))):
            return True
        return False

    with subprocess.Popen(["/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            wait_for(listens, "nginx")
            yield f"https://{address}"
        finally:
            nginx.kill()
