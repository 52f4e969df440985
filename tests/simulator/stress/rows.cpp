#include "tests/simulator/stress/rows.h"

#include <algorithm>
#include <numeric>

#include "dht/config.h"
#include "tests/simulator/slowness.h"

namespace mosaic::simulator {
namespace {

using Counters = Trial::Counters;
using Way = simulated::Line::Way;
constexpr Request::Kind kSearch = Request::Kind::search;
constexpr Request::Kind kPublish = Request::Kind::publish;

constexpr Duration kFaultTime = 40s;
constexpr Duration kTimeAfterwards = 35s;
constexpr double kLeastPercentServed = 99.9;
constexpr Duration kPublishTime = 5s;
constexpr Duration kTimeToNotice = 10s;
constexpr double kMostDatagramsOverCalm = 1.2;

double seconds_of(Duration time) { return std::chrono::duration<double>(time).count(); }

void require_service(const Trial& trial, const Spells& publishing, const Spells& searching, Report& report) {
  const Trial::Service publishes = trial.service(kPublish, publishing);
  report.at_least("% of publishes acknowledged within 5 s", publishes.percent_within(kPublishTime),
                  kLeastPercentServed);
  report.note("publish p99, ms", publishes.milliseconds_at(0.99));
  report.at_least("% of searches complete", trial.service(kSearch, searching).percent_within(Duration::max()),
                  kLeastPercentServed);
}

double search_p99_over_calm(const Trial& trial, const Spells& spells, Spell calm) {
  return trial.service(kSearch, spells).milliseconds_at(0.99) / trial.service(kSearch, {calm}).milliseconds_at(0.99);
}

double over_calm(const Trial& trial, double Counters::* counter, const Spells& spells, Spell calm) {
  return trial.per_second(counter, spells) / trial.per_second(counter, {calm});
}

void note_calm(const Trial& trial, Spell calm, Report& report) {
  report.note("calm: search p99, ms", trial.service(kSearch, {calm}).milliseconds_at(0.99));
  report.note("calm: publish p99, ms", trial.service(kPublish, {calm}).milliseconds_at(0.99));
  report.note("calm: datagrams a second", trial.per_second(&Counters::datagrams_sent, {calm}));
}

void note_repairs(const Trial& trial, Spell spell, Report& report) {
  report.note("repair, kB", trial.per_second(&Counters::repair_bytes, {spell}) * spell.seconds() / 1000);
  report.note("epochs", trial.per_second(&Counters::epochs, {spell}) * spell.seconds());
}

// Until the last request began that failed or took too long, at any peer.
double seconds_until_service(const Trial& trial, Spell afterwards) {
  Time last = afterwards.from;
  for (const Request& request : trial.traffic.requests()) {
    if (request.took.value_or(Duration::max()) > kPublishTime) {
      last = std::max(last, request.began);
    }
  }
  return seconds_of(last - afterwards.from);
}

// Until every 5 s that follow have about the calm's datagrams.
double seconds_until_calm_traffic(const Trial& trial, Spell afterwards, Spell calm) {
  constexpr Duration kWindow = 5s;
  Time from = afterwards.to - kWindow;
  while (from >= afterwards.from &&
         over_calm(trial, &Counters::datagrams_sent, {{from, from + kWindow}}, calm) <= kMostDatagramsOverCalm) {
    from -= 1s;
  }
  return seconds_of(from + 1s - afterwards.from);
}

void require_recovery(const Trial& trial, Spell afterwards, Spell calm, Report& report) {
  report.at_most("seconds until service is back", seconds_until_service(trial, afterwards), 5);
  report.at_most("seconds until traffic is calm", seconds_until_calm_traffic(trial, afterwards, calm), 30);
}

// A slow fault, given what one of its victims needs when calm.
struct Need {
  double bytes_per_second_up = 0;
  double bytes_per_second_down = 0;
  double syncs_per_second = 0;
};
using Ailment = std::function<Slowness(const Need&)>;

// The victims of a slow fault, and the calm that comes before it.
struct Patients {
  Patients(Trial& trial, const Ailment& ailment) {
    const TrialOptions& options = trial.options();
    const size_t count = std::max<size_t>(
        1, std::lround(options.share * static_cast<double>(options.whole_machines ? options.machines : options.peers)));
    peers = options.whole_machines ? trial.pick_machines(count) : trial.pick_peers(count);
    const Need before = totals(options);
    const Time began = trial.world.now();
    calm = trial.run_calm();
    const Need after = totals(options);
    const double seconds = seconds_of(trial.world.now() - began) * static_cast<double>(count);
    slowness = ailment({.bytes_per_second_up = (after.bytes_per_second_up - before.bytes_per_second_up) / seconds,
                        .bytes_per_second_down = (after.bytes_per_second_down - before.bytes_per_second_down) / seconds,
                        .syncs_per_second = (after.syncs_per_second - before.syncs_per_second) / seconds});
    slowness.whole_machines = options.whole_machines;
  }

  Need totals(const TrialOptions& options) const {
    Need sums;
    for (Peer* peer : peers) {
      if (!options.whole_machines || peer->number < options.machines) {
        const simulated::Line& line = options.whole_machines ? peer->host.machine().line : peer->host.line();
        sums.bytes_per_second_up += static_cast<double>(line.bytes_carried(Way::up));
        sums.bytes_per_second_down += static_cast<double>(line.bytes_carried(Way::down));
      }
      sums.syncs_per_second += static_cast<double>(peer->host.disk().syncs());
    }
    return sums;
  }

  Spell suffer(Trial& trial, Duration length) const {
    const SlowSpell slow(trial.world, peers, slowness);
    return trial.run(length);
  }

  // A peer that stops gets no time to be noticed.
  Spell once_noticed(Spell spell) const { return spell.without_first(slowness.stopped > 0s ? 0s : kTimeToNotice); }

  std::vector<Peer*> peers;
  Spell calm;
  Slowness slowness;
};

void require_slow_limits(const Trial& trial, const Spells& publishing, Spell whole, Spell calm, Report& report) {
  note_calm(trial, calm, report);
  require_service(trial, publishing, {whole}, report);
  report.at_most("search p99 over calm", search_p99_over_calm(trial, {whole}, calm), 1.5);
  report.at_most("datagrams over calm", over_calm(trial, &Counters::datagrams_sent, {whole}, calm),
                 kMostDatagramsOverCalm);
}

void slow(const Ailment& ailment, Trial& trial, Report& report) {
  const Patients patients(trial, ailment);
  const Spell fault = patients.suffer(trial, trial.options().length.value_or(kFaultTime));
  const Spell afterwards = trial.run(kTimeAfterwards);
  trial.finish();
  require_slow_limits(trial, {patients.once_noticed(fault)}, fault, patients.calm, report);
  report.at_least("afterwards: % of publishes within 5 s",
                  trial.service(kPublish, {afterwards}).percent_within(kPublishTime), kLeastPercentServed);
  note_repairs(trial, {fault.from, afterwards.to}, report);
  report.note("seconds until service is back, victims included", seconds_until_service(trial, afterwards));
  report.note("seconds until traffic is calm", seconds_until_calm_traffic(trial, afterwards, patients.calm));
}

void coming_and_going(const Ailment& ailment, Trial& trial, Report& report) {
  // Each round has short and long spells of both kinds, so that rounds can be compared.
  constexpr std::array<std::pair<Duration, Duration>, 4> kRound = {{{3s, 4s}, {25s, 8s}, {15s, 30s}, {13s, 2s}}};
  const Patients patients(trial, ailment);
  const Time end = trial.world.now() + trial.options().length.value_or(10min);
  Spells publishing;
  Spells rounds;
  while (trial.world.now() < end || rounds.size() < 2) {
    const Time began = trial.world.now();
    for (const auto& [bad, good] : kRound) {
      publishing.push_back(patients.once_noticed(patients.suffer(trial, bad)));
      publishing.push_back(trial.run(good));
    }
    rounds.push_back({began, trial.world.now()});
  }
  trial.finish();
  const Spell whole{rounds.front().from, rounds.back().to};
  require_slow_limits(trial, publishing, whole, patients.calm, report);
  note_repairs(trial, whole, report);
  const auto half = static_cast<ptrdiff_t>(rounds.size() / 2);
  const Spells early(rounds.begin(), rounds.begin() + half);
  const Spells late(rounds.end() - half, rounds.end());
  // The collection grows threefold from the first half to the second, and so would copies of whole ranges.
  report.at_most("repair in the second half, kB a second", trial.per_second(&Counters::repair_bytes, late) / 1000,
                 (1.5 * trial.per_second(&Counters::repair_bytes, early) / 1000) + 1);
  const auto most_kept = [&](const Spells& spells) {
    double most = 0;
    for (Time time = spells.front().from; time <= spells.back().to; time += 1s) {
      most = std::max(most, trial.counters_at(time).recent_write_bytes / 1e6);
    }
    return most;
  };
  report.at_most("most writes in memory in the second half, MB", most_kept(late), 1.5 * most_kept(early));
  const auto debt = [&](const Spells& spells) { return trial.counters_at(spells.back().to).records_to_tidy; };
  report.at_most("records to tidy at the end", debt(late),
                 (1.5 * debt(early)) + (trial.usual_rates().publishes * seconds_of(kTimeToNotice)));
}

// The machines are so weak that the usual load takes about a quarter of them, which makes overload cheap to simulate.
void weaken_processors(Trial& trial) {
  constexpr double kPeersForEachProcessor = 120;
  const double processors = std::max(1.0 / 3, static_cast<double>(trial.options().peers) / kPeersForEachProcessor);
  for (simulated::Machine* machine : trial.machines()) {
    machine->processor.set_rate(Trial::kProcessorRate * processors / static_cast<double>(trial.options().machines));
  }
}

// The same for their lines, whose queues no peer sees in its socket.
void narrow_lines(Duration longest_queue, Trial& trial) {
  constexpr double kBytesPerSecondInAll = 12e6;
  const double rate = kBytesPerSecondInAll / static_cast<double>(trial.options().machines);
  for (simulated::Machine* machine : trial.machines()) {
    machine->line.set_quality(
        {.bytes_per_second_up = rate, .bytes_per_second_down = rate, .longest_queue = longest_queue});
  }
}

// Lines that bear so many datagrams a second, whatever their size, with deep queues. Of every eight machines one bears
// half as many as most, and two little more.
void starve_machines(Trial& trial) {
  constexpr std::array<double, 8> kForEachPeer = {210, 210, 135, 210, 135, 210, 210, 105};
  constexpr size_t kFullPacket = 1250;
  const auto peers = static_cast<double>(trial.options().peers) / static_cast<double>(trial.options().machines);
  for (size_t number = 0; simulated::Machine * machine : trial.machines()) {
    const double rate = kForEachPeer.at(number++ % kForEachPeer.size()) * peers * kFullPacket;
    machine->line.set_quality(
        {.bytes_per_second_up = rate, .bytes_per_second_down = rate, .longest_queue = 4s, .least_bytes = kFullPacket});
  }
}

// The usual load all but fills one machine, and must get through at its peers too.
void one_full_machine(Trial& trial, Report& report) {
  constexpr double kRoom = 2;
  simulated::Machine& machine = *trial.machines().back();
  const auto used = [&] {
    return std::array{machine.processor.units_served(), machine.line.bytes_carried(Way::up),
                      machine.line.bytes_carried(Way::down)};
  };
  const auto before = used();
  const Spell calm = trial.run_calm();
  const auto rate = [&](size_t of) { return kRoom * static_cast<double>(used()[of] - before.at(of)) / calm.seconds(); };
  machine.processor.set_rate(rate(0));
  machine.line.set_quality({.bytes_per_second_up = rate(1), .bytes_per_second_down = rate(2)});
  const Spell full = trial.run(trial.options().length.value_or(kFaultTime));
  trial.finish();
  note_calm(trial, calm, report);
  require_service(trial, {full}, {full}, report);
  report.note("search p99, ms", trial.service(kSearch, {full}).milliseconds_at(0.99));
}

double goodput(const Trial& trial, Spell spell) {
  const auto served = std::ranges::count_if(trial.traffic.requests(), [&](const Request& request) {
    return request.took && spell.contains(request.began + *request.took);
  });
  return static_cast<double>(served) / spell.seconds();
}

// Finds the peak goodput, which it returns, and after a rest sets the load to that many times the peak.
double begin_flood(double factor, Trial& trial) {
  constexpr double kStep = 1.4;
  constexpr Duration kStepTime = 4s;
  // The load rises by steps until half of it is refused.
  const Traffic::Rates usual = trial.usual_rates();
  const double usual_sum = usual.searches + usual.publishes;
  double peak = 0;
  for (double times = 2; peak == 0 || peak > usual_sum * times / kStep / 2; times *= kStep) {
    trial.traffic.set_rates(usual * times);
    peak = std::max({peak, goodput(trial, trial.run(kStepTime)), 1.0});
  }
  trial.traffic.set_rates(usual);
  trial.run(kTimeToNotice);
  trial.traffic.set_rates(usual * (factor * peak / usual_sum));
  return peak;
}

void require_no_suspension(const Trial& trial, Spell spell, Report& report) {
  double seconds = 0;
  for (Time time = spell.from; time <= spell.to; time += 1s) {
    seconds += trial.counters_at(time).suspended_holders > 0 ? 1 : 0;
  }
  report.at_most("seconds in which a holder was suspended", seconds, 0);
}

void overload(double factor, const std::function<void(Trial&)>& weaken, Trial& trial, Report& report) {
  weaken(trial);
  const Spell calm = trial.run_calm();
  const double peak = begin_flood(factor, trial);
  const Spell flood = trial.run(trial.options().length.value_or(15s));
  trial.traffic.set_rates(trial.usual_rates());
  const Spell afterwards = trial.run(kTimeAfterwards);
  trial.finish();
  note_calm(trial, calm, report);
  report.note("peak goodput, requests a second", peak);
  report.at_least("goodput, % of peak", 100 * goodput(trial, flood) / peak, 80);
  report.note("publishes acknowledged a second",
              static_cast<double>(trial.service(kPublish, {flood}).times.size()) / flood.seconds());
  const Spell settled = flood.without_first(3s);
  report.at_least("goodput after 3 s, % of peak", 100 * goodput(trial, settled) / peak, 80);
  report.at_least("% of admitted searches complete, after 3 s", trial.service(kSearch, {settled}).percent_of_admitted(),
                  95);
  report.note("% of admitted publishes saved, after 3 s", trial.service(kPublish, {settled}).percent_of_admitted());
  report.note("search p99, ms", trial.service(kSearch, {flood}).milliseconds_at(0.99));
  report.note("search p99 over calm, after 3 s", search_p99_over_calm(trial, {flood.without_first(3s)}, calm));
  note_repairs(trial, {flood.from, afterwards.to}, report);
  require_recovery(trial, afterwards, calm, report);
}

// Without a limit, hubs give up, each publish is then sent directly, and what fails comes back to be finished.
void publish_flood(Trial& trial, Report& report) {
  weaken_processors(trial);
  const Spell calm = trial.run_calm();
  const Traffic::Rates usual = trial.usual_rates();
  const auto acknowledged = [&](Spell spell) {
    return static_cast<double>(std::ranges::count_if(trial.traffic.requests(),
                                                     [&](const Request& request) {
                                                       return request.kind == kPublish && request.took &&
                                                              spell.contains(request.began + *request.took);
                                                     })) /
           spell.seconds();
  };
  double peak = 0;
  for (double rate = 8 * usual.publishes; peak == 0 || peak > rate / 2; rate *= 1.4) {
    trial.traffic.set_rates({.searches = usual.searches, .publishes = rate});
    peak = std::max({peak, acknowledged(trial.run(5s)), 1.0});
  }
  trial.traffic.set_rates(usual);
  trial.run(kTimeToNotice);
  trial.traffic.set_rates({.searches = usual.searches, .publishes = 10 * peak});
  const Spell flood = trial.run(trial.options().length.value_or(20s));
  trial.traffic.set_rates(usual);
  const Spell afterwards = trial.run(kTimeAfterwards);
  trial.finish();
  note_calm(trial, calm, report);
  report.note("peak goodput, requests a second", peak);
  report.at_least("goodput, % of peak", 100 * acknowledged(flood) / peak, 80);
  report.note("% of searches complete", trial.service(kSearch, {flood}).percent_within(Duration::max()));
  require_no_suspension(trial, {flood.from, afterwards.to}, report);
  require_recovery(trial, afterwards, calm, report);
}

// The fault begins in the middle of an overload, and outlasts it.
void slow_in_overload(const Ailment& ailment, Trial& trial, Report& report) {
  weaken_processors(trial);
  const Patients patients(trial, ailment);
  begin_flood(3, trial);
  trial.run(5s);
  const SlowSpell slow(trial.world, patients.peers, patients.slowness);
  const Time began = trial.world.now();
  Time last_served = began;
  const auto serves = [](Peer* peer) {
    return std::ranges::any_of(peer->node->dht().status().ranges, &dht::RangeStatus::answers_reads);
  };
  const auto watch = [&](Duration length) {
    for (const Time end = trial.world.now() + length; trial.world.now() < end;) {
      trial.run(1s);
      last_served = std::ranges::any_of(patients.peers, serves) ? trial.world.now() : last_served;
    }
  };
  watch(trial.options().length.value_or(20s));
  trial.traffic.set_rates(trial.usual_rates());
  watch(kTimeAfterwards);
  trial.finish();
  report.at_most("seconds until the slow peer is suspended", seconds_of(last_served - began),
                 seconds_of(kTimeToNotice));
}

// Returns the peers on that share of the machines.
std::vector<Address> cut_off(double share, Trial& trial) {
  const auto machines = std::max<size_t>(1, std::lround(share * static_cast<double>(trial.options().machines)));
  std::array<std::vector<Address>, 2> sides;
  for (const Peer& peer : trial.cluster.peers()) {
    sides.at(trial.cluster.machine_of(peer.number) < machines ? 0 : 1).push_back(peer.host.address());
  }
  trial.world.fabric().partition(sides[0], sides[1]);
  return sides[0];
}

void partition(double share, Trial& trial, Report& report) {
  const Spell calm = trial.run_calm();
  cut_off(share, trial);
  const Spell apart = trial.run(trial.options().length.value_or(kFaultTime));
  trial.world.fabric().heal();
  const Spell afterwards = trial.run(kTimeAfterwards);
  trial.finish();
  note_calm(trial, calm, report);
  report.at_most("processor work over calm", over_calm(trial, &Counters::processor_work, {apart}, calm), 4.0 / 3);
  report.note("% of searches complete", trial.service(kSearch, {apart}).percent_within(Duration::max()));
  report.note("% of publishes acknowledged within 5 s", trial.service(kPublish, {apart}).percent_within(kPublishTime));
  note_repairs(trial, {apart.from, afterwards.to}, report);
  require_recovery(trial, afterwards, calm, report);
}

struct Audits {
  Duration longest{};
  size_t too_few_copies = 0;
  // When the last one began that was refused.
  Time last_busy{};
};

Task<> audit_at(Peer* peer, search::ImageId id, Time asked, Audits* audits) {
  const Time began = peer->host.clock().now();
  const search::Outcome<index::Audit> audit = co_await peer->node->audit(id, began + search::Publisher::kTimeLimit);
  audits->longest = std::max(audits->longest, peer->host.clock().now() - began);
  if (!audit && audit.failure().kind == search::Failure::Kind::busy) {
    audits->last_busy = std::max(audits->last_busy, asked);
  } else if (!audit || audit->min_copies < dht::kMinCopies) {
    ++audits->too_few_copies;
  }
}

size_t ranges_short_of_copies(Trial& trial) {
  std::set<dht::Range> ranges;
  for (Peer* peer : trial.cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.answers_reads && range.serving.size() < dht::kHolders) {
        ranges.insert(range.range);
      }
    }
  }
  return ranges.size();
}

// The peers that are cut off audit an image each second, from the cut until long after the heal.
void audited_partition(Trial& trial, Report& report) {
  const std::vector<Address> small_side = cut_off(0.1, trial);
  Audits audits;
  Time last_short{};
  const auto run_audits = [&](Duration length) {
    const Time began = trial.world.now();
    while (trial.world.now() < began + length) {
      Peer& peer = *trial.cluster.peer_at(small_side.at(trial.world.random().below(small_side.size())));
      peer.host.clock().post([&peer, &audits, id = trial.traffic.any_image(), asked = trial.world.now()] {
        peer.requests.spawn(audit_at(&peer, id, asked, &audits));
      });
      trial.run(1s);
      last_short = ranges_short_of_copies(trial) > 0 ? trial.world.now() : last_short;
    }
    return Spell{began, trial.world.now()};
  };
  const Spell apart = run_audits(trial.options().length.value_or(25s));
  trial.world.fabric().heal();
  const Spell afterwards = run_audits(75s);
  trial.finish();
  report.at_most("longest audit, s", seconds_of(audits.longest), seconds_of(search::Publisher::kTimeLimit + 100ms));
  report.at_most("audits that found too few copies", static_cast<double>(audits.too_few_copies), 0);
  report.at_most("seconds until no audit is busy", seconds_of(audits.last_busy - afterwards.from), 30);
  report.at_most("seconds until every range has its copies", seconds_of(last_short - afterwards.from), 60);
  report.note("seconds until service is back", seconds_until_service(trial, afterwards));
  note_repairs(trial, {apart.from, afterwards.to}, report);
}

double busiest_over_mean(Trial& trial, double dht::Load::* part) {
  std::vector<double> loads;
  for (Peer* peer : trial.cluster.running()) {
    double& load = loads.emplace_back();
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      load += range.answers_reads ? range.load.*part : 0;
    }
  }
  return std::ranges::max(loads) * static_cast<double>(loads.size()) / std::reduce(loads.begin(), loads.end());
}

void two_machines_lost(Trial& trial, Report& report) {
  const std::vector<Peer*> lost = trial.pick_machines(2);
  const Spell calm = trial.run_calm();
  note_calm(trial, calm, report);
  report.note("calm: busiest peer over the mean, reads", busiest_over_mean(trial, &dht::Load::reads_per_second));
  report.note("calm: busiest peer over the mean, bytes", busiest_over_mean(trial, &dht::Load::bytes));
  for (Peer* peer : lost) {
    trial.cluster.kill_for_good(*peer);
  }
  const Spell minute = trial.run(trial.options().length.value_or(1min));
  report.at_most("busiest peer over the mean, reads", busiest_over_mean(trial, &dht::Load::reads_per_second), 2);
  report.at_most("busiest peer over the mean, bytes", busiest_over_mean(trial, &dht::Load::bytes), 2);
  trial.finish();
  require_service(trial, {minute}, {minute}, report);
  report.at_most("search p99 over calm", search_p99_over_calm(trial, {minute}, calm), 2);
  report.note("datagrams over calm", over_calm(trial, &Counters::datagrams_sent, {minute}, calm));
  note_repairs(trial, minute, report);
}

// A capped machine's peers look idle, and must not hold up the repairs.
void lost_and_capped(const Ailment& ailment, Trial& trial, Report& report) {
  const std::vector<Peer*> lost = trial.pick_machines(2);
  const Patients patients(trial, ailment);
  for (Peer* peer : lost) {
    trial.cluster.kill_for_good(*peer);
  }
  const auto names_lost_peer = [&](const dht::PeerInfo& holder) { return trial.cluster.peer_at(holder.address)->gone; };
  const SlowSpell slow(trial.world, patients.peers, patients.slowness);
  const Spell minute = trial.run(trial.options().length.value_or(1min));
  std::set<dht::Range> unrepaired;
  for (Peer* peer : trial.cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      const auto capped = std::ranges::count_if(range.suspended, std::not_fn(names_lost_peer));
      if (range.answers_reads && trial.is_healthy(peer->number) &&
          (range.serving.size() + capped < dht::kHolders || std::ranges::any_of(range.serving, names_lost_peer))) {
        unrepaired.insert(range.range);
      }
    }
  }
  report.at_most("ranges that still lack a lost holder's copy", static_cast<double>(unrepaired.size()), 0);
  report.at_most("busiest peer over the mean, bytes", busiest_over_mean(trial, &dht::Load::bytes), 2);
  report.note("busiest peer over the mean, reads", busiest_over_mean(trial, &dht::Load::reads_per_second));
  trial.finish();
  require_service(trial, {patients.once_noticed(minute)}, {minute}, report);
  const Trial::Service publishes = trial.service(kPublish, {minute});
  report.at_least("from the start: % of publishes acknowledged", publishes.percent_within(Duration::max()),
                  kLeastPercentServed);
  report.at_most("from the start: publish p99, s", publishes.milliseconds_at(0.99) / 1000, seconds_of(kPublishTime));
  report.at_most("search p99 over calm", search_p99_over_calm(trial, {minute}, patients.calm), 2);
  note_repairs(trial, minute, report);
}

void sleepers(Trial& trial, Report& report) {
  const std::vector<Peer*> sleepy = trial.pick_peers(4);
  const Spell calm = trial.run_calm();
  for (Peer* peer : sleepy) {
    peer->host.clock().pause();
    trial.run(5s);
  }
  const Spell asleep = trial.run(trial.options().length.value_or(kFaultTime));
  trial.finish();
  note_calm(trial, calm, report);
  require_service(trial, {asleep}, {asleep}, report);
  const Spell dozing{calm.to, asleep.from};
  report.note("while they fall asleep: % of publishes", trial.service(kPublish, {dozing}).percent_within(kPublishTime));
  report.note("while they fall asleep: % of searches",
              trial.service(kSearch, {dozing}).percent_within(Duration::max()));
  note_repairs(trial, {calm.to, asleep.to}, report);
}

Ailment fixed(const Slowness& slowness) {
  return [slowness](const Need&) { return slowness; };
}

Ailment line_of(double share_up, double share_down) {
  return [=](const Need& need) {
    return Slowness{.line = {.bytes_per_second_up = share_up * need.bytes_per_second_up,
                             .bytes_per_second_down = share_down * need.bytes_per_second_down}};
  };
}

struct Row {
  std::string name;
  std::function<void(Trial&, Report&)> run;
  std::function<void(TrialOptions&)> insist = [](TrialOptions&) {};
};

void with_starved_machines(TrialOptions& options) {
  options.machines = 16;
  options.regions = 3;
  options.round_trip = 2ms;
}

std::vector<Row> make_rows() {
  const Ailment capped = line_of(0.75, 0.75);
  const std::vector<std::pair<std::string, Ailment>> ailments = {
      {"capped", capped},
      {"thin_uplink", line_of(0.25, 0)},
      {"loss_20", fixed({.line = {.loss = 0.2}})},
      {"loss_50", fixed({.line = {.loss = 0.5}})},
      {"slow_disk",
       [](const Need& need) { return Slowness{.sync_time = 1500ms, .syncs_per_second = need.syncs_per_second / 4}; }},
      {"stutter_10", fixed({.stopped = 300ms, .period = 3s})},
      {"stutter_75", fixed({.stopped = 1500ms, .period = 2s})},
      {"stutter_90", fixed({.stopped = 4500ms, .period = 5s})},
      {"mtu_1280", fixed({.line = {.mtu = 1280}})},
      {"mtu_600", fixed({.line = {.mtu = 600}})}};
  std::vector<Row> rows = {
      {"calm", std::bind_front(slow, fixed({}))},
      {"collapse", std::bind_front(slow, capped), [](TrialOptions& options) { options.whole_machines = true; }}};
  for (const auto& [name, ailment] : ailments) {
    rows.push_back({name, std::bind_front(slow, ailment)});
  }
  rows.insert(rows.end(), {{"overload_3", std::bind_front(overload, 3, weaken_processors)},
                           {"overload_10", std::bind_front(overload, 10, weaken_processors)},
                           {"line_overload_3", std::bind_front(overload, 3, std::bind_front(narrow_lines, 500ms))},
                           {"line_overload_10", std::bind_front(overload, 10, std::bind_front(narrow_lines, 500ms))},
                           {"short_buffers_3", std::bind_front(overload, 3, std::bind_front(narrow_lines, 40ms))},
                           {"starved_2", std::bind_front(overload, 2, starve_machines), with_starved_machines},
                           {"starved_10", std::bind_front(overload, 10, starve_machines), with_starved_machines},
                           {"publish_flood", publish_flood},
                           {"one_full_machine", one_full_machine},
                           {"partition_tenth", std::bind_front(partition, 0.1)},
                           {"partition_half", std::bind_front(partition, 0.5)},
                           {"audited_partition", audited_partition},
                           {"two_machines_lost", two_machines_lost},
                           {"lost_and_capped", std::bind_front(lost_and_capped, capped),
                            [](TrialOptions& options) { options.whole_machines = true; }},
                           {"sleepers", sleepers, [](TrialOptions& options) { options.peers = 7; }}});
  for (const auto& [name, ailment] : ailments) {
    rows.push_back({"recurring_" + name, std::bind_front(coming_and_going, ailment)});
    rows.push_back({"overloaded_" + name, std::bind_front(slow_in_overload, ailment)});
  }
  return rows;
}

}  // namespace

std::vector<std::string> row_names() {
  std::vector<std::string> names;
  std::ranges::transform(make_rows(), std::back_inserter(names), &Row::name);
  return names;
}

Report run_row(std::string_view name, TrialOptions options) {
  const std::vector<Row> rows = make_rows();
  const auto row = std::ranges::find(rows, name, &Row::name);
  check(row != rows.end(), "the row exists");
  row->insist(options);
  Trial trial(options);
  Report report;
  row->run(trial, report);
  if (options.prints_timeline) {
    fmt::print("{}", trial.timeline());
  }
  const std::vector<std::string>& wrong = trial.traffic.wrong_answers();
  report.at_most(wrong.empty() ? "wrong answers" : "wrong answers, such as: " + wrong.front(),
                 static_cast<double>(wrong.size()), 0);
  return report;
}

}  // namespace mosaic::simulator
