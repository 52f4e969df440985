import json
from pathlib import Path

import jsonschema
import numpy as np
import pytest

from local_network import running_network

OPENAPI = json.loads((Path(__file__).parents[2] / "docs/openapi.json").read_text())


class Api:
    """Sends requests to one peer, and holds every answer against the OpenAPI file."""

    def __init__(self, peer):
        self.peer = peer

    def call(self, method, route, query="", body=b"", content_type="", image_id="", status=200):
        response = self.peer.request(method, f"{route.format(id=image_id)}?{query}", body, content_type)
        assert response.status == status, response.body
        responses = OPENAPI["paths"][route][method.lower()]["responses"]
        content = (responses["200"] if status == 200 else OPENAPI["components"]["responses"]["Error"])["content"]
        if "application/json" not in content:
            return response.body
        schema = content["application/json"]["schema"] | {"components": OPENAPI["components"]}
        jsonschema.validate(response.json(), schema, jsonschema.Draft202012Validator)
        return response.json()

    def publish(self, descriptors, query=""):
        return self.call("POST", "/v1/images", query, descriptors.tobytes(), "application/x-descriptors")["id"]

    def search(self, descriptors, query=""):
        return self.call("POST", "/v1/search", query, descriptors.tobytes(), "application/x-descriptors")


@pytest.fixture(scope="package")
def openapi():
    return OPENAPI


@pytest.fixture(scope="module")
def apis():
    with running_network(4) as network:
        yield [Api(peer) for peer in network.peers]


@pytest.fixture
def api(apis):
    return apis[0]


@pytest.fixture
def descriptors(request):
    """An image that no other test has."""
    random = np.random.default_rng(list(request.node.name.encode()))
    return random.exponential(25, (100, 128)).clip(0, 255).astype(np.uint8)
