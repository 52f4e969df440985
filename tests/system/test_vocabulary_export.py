"""An exported vocabulary is the network's, and not only what has reached one peer so far."""

from .marks import require
from .peers import kill
from .timing import until


def test_a_newcomer_and_a_last_survivor_export_all_words(site):
    first, *others = site.found(3, "--split-at", 500)
    first.save_numbered(range(40))
    require(until(lambda: first.status()["vocabulary"]["words"] > 1, 60), "a split")

    def first_export(peer):
        answers = []
        until(lambda: answers.append(peer.call("GET", "/v1/vocabulary")) or answers[-1].status == 200, 90, 0.02)
        assert answers[-1].status == 200
        return answers[-1].body

    whole = first_export(first)
    newcomer = site.new_peer("--impair-delay-ms", 300).start("--join", first.new_invite())
    assert len(first_export(newcomer)) >= len(whole)

    kill([newcomer, *others])
    first.stop()
    first.start()
    assert len(first_export(first)) >= len(whole)
