"""The client's errors cross from one process to another."""

import pickle

import pytest

from mosaic_client import Busy, MosaicError, Removed


@pytest.mark.parametrize("kind", [MosaicError, Busy, Removed])
def test_a_refusal_survives_pickling(kind):
    error = kind("no_features", "it is blank")
    error.add_note("of a.jpg")
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), copy.code, str(copy), copy.__notes__) == (kind, "no_features", "it is blank", ["of a.jpg"])
