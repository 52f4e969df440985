"""Copies that a picture's own features do not find: in a collage, in a region, and as a negative."""

import subprocess

import numpy as np
import pytest

from demo import wallpapers
from local_network import running_network

WIDTH, HEIGHT, GUTTER = 400, 300, 10


def pixels_of(file, folder):
    raw = folder / "pixels.raw"
    subprocess.run(["vips", "thumbnail", file, raw, str(WIDTH), "--height", str(HEIGHT), "--size", "force"], check=True)
    return np.fromfile(raw, np.uint8).reshape(HEIGHT, WIDTH, 3)


def save(pixels, file):
    raw = file.with_suffix(".raw")
    np.ascontiguousarray(pixels).tofile(raw)
    subprocess.run(["vips", "rawload", raw, file, str(pixels.shape[1]), str(pixels.shape[0]), "3"], check=True)
    return file


def blocks(seed):
    """Busy enough to take more than its share of a collage's features."""
    return np.kron(np.random.default_rng(seed).integers(0, 256, (15, 20, 3), np.uint8), np.ones((20, 20, 1), np.uint8))


def collage(tiles):
    padded = [np.pad(tile, ((0, GUTTER), (0, GUTTER), (0, 0)), constant_values=255) for tile in tiles]
    return np.vstack([np.hstack(padded[first : first + 4]) for first in range(0, 16, 4)])


def area_of(cell):
    width, height = WIDTH / (WIDTH + GUTTER) / 4, HEIGHT / (HEIGHT + GUTTER) / 4
    return {"x": cell % 4 / 4, "y": cell // 4 / 4, "width": width, "height": height}


@pytest.fixture(scope="module")
def photos(network, tmp_path_factory):
    folder = tmp_path_factory.mktemp("photos")
    files = [file for file in wallpapers() if file.stem in ("Dragonfly_by_Bolly", "Wine_by_Jakkub_Mede")]
    assert len(files) == 2
    photos = [pixels_of(file, folder) for file in files]
    for number, photo in enumerate(photos):
        picture = save(photo, folder / f"{number}.jpg").read_bytes()
        network.peers[0].request("POST", f"/v1/images?name={number}", picture, "image/jpeg")
    yield photos
    network.peers[0].run("remove", *{listing["id"] for listing in network.peers[0].ask("list")["listings"]})


@pytest.fixture(params=["http", "command"])
def search(request, network, tmp_path):
    def ask(pixels, **options):
        file, peer = save(pixels, tmp_path / "query.jpg"), network.peers[1]
        # Dozens of views, and their waits at the door, can outlast the usual deadline on a small machine.
        options["deadline_ms"] = 60_000
        if request.param == "command":
            answer = peer.ask(
                "search", file, *(f"--{name.replace('_', '-')}={value}" for name, value in options.items())
            )
        else:
            query = "&".join(f"{name}={value}" for name, value in options.items())
            answer = peer.request("POST", f"/v1/search?{query}", file.read_bytes(), "image/jpeg").json()
        assert not answer["partial"]
        return {each["listings"][0]["name"]: each for each in answer["results"] if each["match"] != "similar"}

    return ask


@pytest.fixture
def sheet(photos):
    return collage([{5: photos[0], 14: photos[1]}.get(cell, blocks(cell)) for cell in range(16)])


def test_each_picture_of_a_collage_is_found_in_its_place(search, sheet):
    found = search(sheet)
    assert set(found) == {"0", "1"}
    assert found["0"]["query_area"] == pytest.approx(area_of(5), abs=0.06)
    assert found["1"]["query_area"] == pytest.approx(area_of(14), abs=0.06)


def test_views_that_find_the_door_full_of_each_other_take_their_turn(sheet, tmp_path):
    # On such a line a peer runs eight searches at once.
    with running_network(3, ["--max-upload", "256KiB"]) as thin:
        answer = thin.peers[0].ask("search", save(sheet, tmp_path / "sheet.jpg"), "--deadline-ms", 60_000)
    assert answer["views"] > 9 and not answer["partial"]


def test_a_region_finds_its_own_picture_only(search, sheet):
    found = search(sheet, region=",".join(f"{part:.4f}" for part in area_of(14).values()))
    assert set(found) == {"1"}
    assert found["1"]["query_area"] == pytest.approx(area_of(14), abs=0.06)
    assert found["1"]["matched_descriptors"] > 100


def test_a_negative_is_a_copy(search, photos):
    assert set(search(255 - photos[1])) == {"1"}


def test_a_colour_negative_with_its_orange_mask_is_a_copy(search, photos):
    for number, photo in enumerate(photos[:4]):
        film = np.array([230, 150, 100]) / np.sqrt(1 + photo / 40)
        assert set(search(film.astype(np.uint8))) == {str(number)}


def test_a_published_negative_does_not_hide_its_positive(network, search, photos, tmp_path):
    network.peers[0].run("publish", save(255 - photos[1], tmp_path / "negative.jpg"))
    found = search(255 - photos[1])
    network.peers[0].run("remove", "--name", "negative.jpg")
    assert set(found) == {"1", "negative.jpg"}


def test_an_exhaustive_search_finds_a_picture_that_no_straight_line_sets_apart(search, photos):
    sheet = np.vstack([np.hstack([blocks(4 * row + column) for column in range(4)]) for row in range(4)])
    rows, columns = np.mgrid[: 4 * HEIGHT, : 4 * WIDTH]
    sheet[480 : 480 + HEIGHT, 600 : 600 + WIDTH] = photos[1]
    askew = sheet[(rows + columns // 8) % (4 * HEIGHT), (columns - rows // 8) % (4 * WIDTH)]
    assert set(search(askew, exhaustive="true")) == {"1"}


def test_a_part_that_two_pages_share_makes_no_copy(network, search, tmp_path):
    tiles = [blocks(100 + cell) for cell in range(16)]
    network.peers[0].run("publish", save(np.hstack(tiles[:4]), tmp_path / "page.jpg"))
    assert search(collage([tiles[0], *(blocks(cell) for cell in range(15))])) == {}


def test_another_inset_makes_another_picture_but_a_label_does_not(network, search, photos, tmp_path):
    def showing(inset):
        page = photos[0].copy()
        page[20:140, 20:190] = inset[100:220, 100:270]
        return page

    network.peers[0].run("publish", save(showing(photos[1]), tmp_path / "inset.jpg"))
    found = search(showing(blocks(7)))
    network.peers[0].run("remove", "--name", "inset.jpg")
    assert set(found) == {"0"}


def test_an_ordinary_photograph_takes_one_search(network, photos, tmp_path):
    picture = save(photos[1][20:, 30:], tmp_path / "crop.jpg").read_bytes()
    answer = network.peers[1].request("POST", "/v1/search", picture, "image/jpeg").json()
    assert answer["results"][0]["match"] == "copy"
    assert "views" not in answer
