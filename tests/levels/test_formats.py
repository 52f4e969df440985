import formats


def test_every_recorded_format_of_the_spoken_levels_is_unchanged():
    """If this fails, released peers would misread these sources. See docs/formats/levels.md."""
    levels, lines = formats.describe()
    # A later level is recorded only when it is released.
    recorded = [level for level in levels if level == levels[0] or formats.record_of(level).exists()]
    for level in recorded:
        assert [line for line in formats.record_of(level).read_text().splitlines() if line not in lines] == []


def test_a_schema_is_described_by_what_travels():
    schema = """syntax = "proto3"; package p;
        message A { // int32 old = 9;
          enum E { X = 0; }
          repeated A.B b = 2 [packed = true];
        }
        message C { bytes c = 1; reserved 3; }"""
    assert list(formats.fields_of(schema)) == ["field p.A.E 0 value", "field p.A 2 repeated A.B", "field p.C 1 bytes"]
