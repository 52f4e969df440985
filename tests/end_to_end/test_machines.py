"""The trial in bench/machines: a whole one on loopback, and its meetings and figures alone."""

import csv
import json
import lzma
import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from machines import digests, meetings, repairs, time_table
from machines.options import STEPS
from machines.summary import Summary
from test_cluster import free_ports

from local_network import REPOSITORY, Network, mosaic, running_network, wait_for

FOR_EVER_S = 600


def test_three_machines_run_every_step_unattended(tmp_path):
    base = free_ports(15)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.1:{base + 1 + 5 * i}  # machine {i}\n" for i in range(3)))
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    mosaic("load", "seed", tmp_path / "seed", "--images", 12, "--split-at", 500)
    files = "--hosts hosts --secret-file secret --seed-file seed"
    load = "--peers 2 --images-each 2 --searches 40 --publishes 10 --churn 0 --healthy-share 0 --sample 2"
    times = f"--floor-seconds 1 --idle-seconds 1 --rise-seconds 1 --main-seconds 2 --warm-up 0 --patience {FOR_EVER_S}"
    times += f" --overload-seconds 1 --rest-seconds 0 --sudden-shares 2 --steps {','.join(STEPS)}"

    def python(arguments):
        paths = {"PYTHONPATH": f"{REPOSITORY}/scripts:{REPOSITORY}/bench"}
        command = [sys.executable, "-m", *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, env=os.environ | paths, capture_output=True, text=True)

    with ThreadPoolExecutor() as pool:
        ends = list(
            pool.map(python, [f"machines --index {i} --dir m{i} --out out {files} {load} {times}" for i in range(3)])
        )
    assert [end.returncode for end in ends] == [0, 0, 0], ends
    assert all("faulty from" in end.stdout for end in ends)
    assert not any(peer.is_running() for i in range(3) for peer in Network(tmp_path / f"m{i}").peers)

    parts = json.loads((tmp_path / "out/summary.json").read_text())["parts"]
    names = ("floor", "budget", "idle", "quarter", "half", "whole", "searches", "sudden1", "calm", "faulty")
    names += ("before", "flood", "calming", "after", "rested")
    assert {name: part["machines"] for name, part in parts.items()} == dict.fromkeys(names, 3)
    assert parts["idle"]["search_sent"] == parts["searches"]["publish_sent"] == 0
    assert parts["calm"]["search_sent"] > 0 and parts["faulty"]["search_sent"] > 0
    assert [parts[name]["share"] for name in ("sudden1", "before", "flood", "after")] == [2, 1, 3, 1]
    # About 360 and 120, at times that are drawn at random.
    assert parts["flood"]["search_sent"] > 240 > parts["after"]["search_sent"] > 0
    summary = (tmp_path / "out/summary.txt").read_text()
    assert "0 were wrong, 0 given up: pass" in summary
    assert python("machines.summary out").stdout == summary

    datagrams = []
    for machine in range(3):
        with lzma.open(tmp_path / f"out/peers-{machine}-faulty.csv.xz", "rt") as table:
            datagrams += next(row[1:] for row in csv.reader(table) if row[0] == "mosaic_datagrams_sent_total")
    assert len(datagrams) == parts["faulty"]["peers"] > 0
    total = parts["faulty"]["metric_sums"]["mosaic_datagrams_sent_total"]
    assert sum(map(float, datagrams)) == pytest.approx(total, rel=0.01)
    assert time_table.datagrams_by_kind(parts["faulty"]["metric_sums"]).total() == total
    titles = {line[: time_table.TITLE_WIDTH].strip() for line in summary.splitlines()}
    # So few peers write without hubs, and so without shares.
    phases = {*time_table.PHASES["search"].values(), "version taken", "record saved", "acknowledged"}
    assert titles >= {*phases, "peers computing", "went first to the same machines", "heartbeat", "read"}


def test_the_kinds_of_datagrams_add_up_to_the_count_of_the_socket():
    with running_network(4) as network:
        for peer in network.peers:
            lines = peer.request("GET", "/metrics").body.decode().splitlines()
            metrics = {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}
            kinds = time_table.datagrams_by_kind(metrics)
            assert kinds["lobby"] > 0 and kinds["heartbeat"] > 0
            assert kinds.total() == metrics["mosaic_port_datagrams_sent_total"]


@pytest.fixture
def chair_and_address(monkeypatch):
    monkeypatch.setattr(meetings, "SHORT_WAIT_S", 0)
    address = ("127.0.0.1", free_ports(1))
    chair = meetings.Chair(address, "password", 3, FOR_EVER_S)
    yield chair, address
    chair.close()


def test_a_lost_machine_is_not_awaited_again_and_a_late_one_still_gets_the_verdict(chair_and_address):
    chair, address = chair_and_address
    first, late = (meetings.Member(address, "password", machine, FOR_EVER_S) for machine in (1, 2))

    def total(reports):
        return {"total": sum(report["count"] for report in reports.values())}

    with ThreadPoolExecutor() as pool:
        for name, may_be_lost in (("one", [2]), ("two", [])):
            heard = pool.submit(first.meet, name, {"count": 10}, None)
            assert chair.meet(name, {"count": 1}, total, may_be_lost) == heard.result() == {"total": 11}
    assert late.meet("one", {"count": 100}, None) == {"total": 11}
    assert chair.reports()["one"][2] == {"count": 100}


def test_a_meeting_with_a_quorum_neither_waits_for_the_slowest_machine_nor_gives_it_up(chair_and_address, monkeypatch):
    monkeypatch.setattr(meetings, "GRACE_S", 0)
    chair, address = chair_and_address
    quick, slow = (meetings.Member(address, "password", machine, FOR_EVER_S) for machine in (1, 2))

    def present(reports):
        return {"present": sorted(reports)}

    with ThreadPoolExecutor() as pool:
        pool.submit(quick.meet, "hasty", {}, None)
        assert chair.meet("hasty", {}, present, quorum=lambda reports: len(reports) >= 2) == {"present": [0, 1]}
        pool.submit(quick.meet, "last", {}, None)
        last = pool.submit(chair.meet, "last", {}, present)
        wait_for(lambda: len(chair.reports().get("last", ())) == 2, "the quick machines")
        assert slow.meet("hasty", {}, None) == {"present": [0, 1]}
        assert slow.meet("last", {}, None) == last.result() == {"present": [0, 1, 2]}


def test_a_machine_with_another_secret_is_told_so(chair_and_address):
    chair, address = chair_and_address
    with pytest.raises(meetings.LostTouch, match="another secret"):
        meetings.Member(address, "another", 1, FOR_EVER_S).meet("one", {}, None)
    assert chair.reports() == {}


def test_a_machine_gives_up_when_machine_0_is_gone():
    with pytest.raises(meetings.LostTouch, match="has not answered"):
        meetings.Member(("127.0.0.1", free_ports(1)), "password", 1, 0).meet("one", {}, None)


def spell(parts, waits_ms, busy=0, publish_ms=100, wrong=0):
    waits = {"search.complete": digests.histogram_of(waits_ms), "publish.complete": digests.histogram_of([publish_ms])}
    part = {
        "seconds": 1,
        "share": 1,
        "counts": {"search.sent": len(waits_ms) + busy, "publish.sent": 1},
        "waits": waits,
    }
    return {"parts": dict.fromkeys(parts, part), "tools_cpu_share": 0, "checks": {"wrong_answers": wrong}}


def summary_of(step, *reports, faulted=()):
    summary = Summary({"machines": len(reports), "faulted": faulted, "p99_target": 50, "healthy_share": 0.99})
    summary.add(step, dict(enumerate(reports)))
    return summary


def test_percentiles_are_those_of_all_machines_requests():
    whole = summary_of("whole", spell(["whole"], range(1, 901)), spell(["whole"], range(901, 1001))).parts["whole"]
    assert (whole["search_p50"], whole["search_p99"]) == pytest.approx((500, 990), rel=0.006)
    assert list(whole["own_p99_worst_machines"]) == [1, 0]


@pytest.mark.parametrize(
    ("trouble", "carried"),
    [({}, True), ({"busy": 3}, False), ({"publish_ms": 11_000}, False), ({"wrong": 1}, False)],
)
def test_one_machines_trouble_can_end_the_rise(trouble, carried):
    summary = summary_of("half", spell(["half"], [10] * 100), spell(["half"], [10] * 100, **trouble))
    assert summary.was_carried("half") == carried
    assert (summary.parts["half"]["search_strict_p99"] == math.inf) == ("busy" in trouble)


def test_the_p99_may_double_under_faults_and_of_a_faulted_machine_only_wrong_answers_count():
    halves = ["calm", "faulty"]
    summary = summary_of("main", spell(halves, [70]), spell(halves, [900], wrong=2), faulted=[1])
    rows = {line[:38].strip(): line[46:].split() for line in summary.text({}).splitlines()}
    assert rows["p99 if only complete ones count"][1::2] == ["MISS", "pass"]
    assert rows["wrong answers in the spell"] == ["2", "MISS", "2", "MISS"]


def test_a_report_that_comes_after_its_meeting_counts():
    summary = summary_of("half", spell(["half"], [10] * 100))
    summary.update({"half": {0: spell(["half"], [10] * 100), 1: spell(["half"], [], busy=100)}})
    assert summary.parts["half"]["search_complete"] == 0.5


def test_the_table_of_times_has_the_phases_of_all_machines_and_finds_the_slow_one():
    def usage(machine):
        is_slow = machine == 9
        sums = {
            "peer_seconds": 10,
            "mosaic_lookups_served_total": 50,
            f'mosaic_machine_info{{machine="{machine}"}}': 1,
            f'mosaic_search_phases_total{{phase="answered",seconds="{1.1 if is_slow else 0.011}"}}': 10,
            'mosaic_last_lookups_total{machine="9"}': 8,
            f'mosaic_last_lookups_total{{machine="{machine % 9}"}}': 2,
            'mosaic_method_datagrams_sent_total{method="24"}': 70,
            'mosaic_other_datagrams_sent_total{kind="lobby"}': 0.5,
            "mosaic_datagrams_sent_total": 72,
        }
        return {"sums": sums, "stolen": 0.5 if is_slow else 0.1, "busy": 0.6}

    lines = time_table.time_table({"load": [usage(i) for i in range(10)]}, {"search": time_table.Limit(5, 100)})
    rows = {line[: time_table.TITLE_WIDTH].strip(): line[time_table.TITLE_WIDTH :].strip() for line in lines}
    assert rows["answered"] == "10 / 1081"
    assert rows["times the limit of 5.0 / 100"] == "2.0 / 10.8"
    assert rows["went first to the same machines"] == "80% to 1"
    assert rows["slower: their hosts took (the others')"] == "50% (10%)"
    assert (rows["all"], rows["read"], rows["rarer kinds"]) == ("7.2", "7.0", "0.2")


def test_repair_lasts_until_the_level_of_churn_is_regained():
    series = list(enumerate([0, 2, 1, 3, 1, 40, 60, 9, 2, 0], start=-3))
    assert repairs.excursion(series) == {"calm": 2, "peak": 60, "from": 2, "to": 5}
    assert repairs.excursion(series[:8])["to"] is None
    assert repairs.excursion([(-1, 2), (0, 2)]) == {}
