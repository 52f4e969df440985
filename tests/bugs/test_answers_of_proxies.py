"""A proxy's own page, or a body that it has cut off, passes neither for data nor for an acknowledgement."""

import socket
import threading
from pathlib import Path

import pytest
from end_to_end.proxy import proxying

from mosaic_client import Client

from .peers import TOKEN, command, sure
from .pictures import encoded, picture, save

PAGE = 200, b"<html>Please sign in</html>"
OWN_JSON = 200, b'{"login": "required"}'


@pytest.mark.parametrize("fault", ["page", "cut", "none"])
@pytest.mark.parametrize("wanted", ["vocabulary", "thumbnail"])
def test_a_download_is_whole_or_leaves_the_earlier_file(site, wanted, fault):
    peer, *_ = site.found(3)
    image = peer.save(encoded(picture(1)))
    sent = []

    def answer(request):
        status, body, clock = request.send_to(peer)
        if request.target.endswith(wanted) and status == 200:
            sent.append(body)
            return {"page": PAGE, "cut": (status, body[:-9], clock), "none": (status, body)}[fault]
        return status, body, clock

    Path("saved").write_bytes(b"earlier")
    words = ("words", "--export") if wanted == "vocabulary" else ("get", image, "--thumbnail")
    with proxying(answer) as url:
        done = command(*words, "saved", "--peer", url)
    assert (done.returncode, Path("saved").read_bytes()) == ((0, sent[0]) if fault == "none" else (1, b"earlier"))


def test_a_vocabulary_that_may_be_cut_between_two_records_is_refused():
    def answer_without_a_length():
        connection, _ = server.accept()
        with connection:
            connection.recv(65536)
            connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nmosaic vocabulary 1\n")

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=answer_without_a_length, daemon=True).start()
        done = command("words", "--export", "saved", "--peer", f"http://127.0.0.1:{server.getsockname()[1]}")
    assert "no length" in done.stderr and not Path("saved").exists()


def answering_writes_itself(peer):
    return proxying(lambda request: OWN_JSON if request.is_write() else request.send_to(peer))


@pytest.mark.parametrize("words", [("publish", "a.jpg"), ("leave",)], ids=["publish", "leave"])
def test_a_command_takes_no_json_of_a_proxy_for_success(site, words):
    peer, *_ = site.found(3)
    save("a.jpg", picture(1))
    with answering_writes_itself(peer) as url:
        done = command(*words, "--peer", url)
    assert done.returncode == 1 and "as a Mosaic peer does" in done.stderr


def test_python_takes_no_json_of_a_proxy_for_success(site):
    peer, *_ = site.found(3)
    image = sure(lambda: peer.publish(encoded(picture(1)), name="a"))["id"]
    with answering_writes_itself(peer) as url, pytest.raises(OSError, match="not as a Mosaic peer"):
        Client(url, TOKEN).edit(image, name="a", thumbnail=False)


def test_the_id_of_a_request_is_no_acknowledgement(site):
    peer, *_ = site.found(3)
    file = save("a.jpg", picture(1))
    accepted = 200, b'{"id": "req-81", "message": "accepted"}'
    with proxying(lambda request: accepted if request.is_write() else request.send_to(peer)) as url:
        assert command("publish", file, "--peer", url).returncode == 1
        with pytest.raises(OSError, match="not as a Mosaic peer"):
            Client(url, TOKEN).publish(file, name="a")


def test_the_id_of_a_request_is_no_acknowledgement_though_it_looks_like_that_of_an_image(site):
    peer, *_ = site.found(3)
    accepted = 200, b'{"id": "444535f9378a3dfa1b8604bc9e05a303"}'
    with proxying(lambda request: accepted if request.is_write() else request.send_to(peer)) as url:
        assert command("publish", save("a.jpg", picture(1)), "--peer", url).returncode == 1
        with pytest.raises(OSError, match="not as a Mosaic peer"):
            Client(url, TOKEN).publish("a.jpg")
