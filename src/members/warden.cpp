#include "members/warden.h"

#include <fmt/core.h>

#include <ranges>

#include "dht/config.h"
#include "members/ask_each.h"
#include "members/cuts.h"

namespace mosaic::members {
namespace {

constexpr Duration kGapBetweenCuts = 1s;
// Each holder waits up to a second longer for every holder that there is, so about one steps in each second.
constexpr Duration kStepInAfter = 10s;
// Enough for the claims' range to drop a silent holder.
constexpr Duration kClaimTime = 6s;
// An order spreads ahead of its claim. One that has not come by then was lost or revoked.
constexpr Duration kOrderFollowsClaimWithin = 10s;

std::set<dht::PeerId> cut_peers(const Bans& bans) { return Bans{.cut = bans.cut}.dismissed_peers(); }

template <typename Ids>
void add_ids(Ids& ids, const std::vector<dht::PeerInfo>& peers) {
  for (const dht::PeerInfo& peer : peers) {
    ids.Add(static_cast<uint64_t>(peer.id));
  }
}

}  // namespace

Warden::Warden(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, Papers& papers, Roll& roll)
    : runtime_(runtime), rpc_(rpc), dht_(dht), papers_(papers), roll_(roll) {
  rpc.serve(kSeats, [this](const transport::Request& request) { request.reply(own_seats().SerializeAsString()); });
}

bool Warden::may_act() const {
  return papers_.key() && !dht_.directory().peers().is_client() && papers_.ledger().admits(papers_.card());
}

bool Warden::has_work() const {
  const Bans bans = papers_.bans();
  return (!bans.is_complete(papers_.ledger()) || !bans.spared.empty()) && may_act();
}

void Warden::stand_by() {
  if (watching_.size() == 0) {
    watching_.spawn(watch());
  }
}

Task<> Warden::watch() {
  while (has_work()) {
    const Duration turn = 1s * runtime_.random.below(dht_.directory().peer_count() + 1);
    const bool is_in_charge = papers_.key()->fingerprint() == own_fingerprint_;
    co_await Sleep(runtime_.clock, is_in_charge ? kGapBetweenCuts : kStepInAfter + turn);
    if (has_work() && (is_in_charge || runtime_.clock.now() >= papers_.key_made() + kStepInAfter)) {
      co_await cut_once();
    }
  }
}

Task<bool> Warden::carry_out() {
  const bool has_cut = co_await cut_once();
  watching_.cancel_all();
  stand_by();
  co_return has_cut;
}

Task<bool> Warden::cut_once() {
  const Ledger& ledger = papers_.ledger();
  const uint64_t digest = papers_.digest();
  const Bans before = papers_.bans();
  if (!dht_.directory().covers_ring()) {
    co_return false;
  }
  Bans bans = before;
  std::ranges::copy(ledger.expulsions() | std::views::keys, std::inserter(bans.expulsions, bans.expulsions.end()));
  const bool is_urgent = std::ranges::any_of(ledger.expulsions(), [&](const auto& order) {
    return !before.expulsions.contains(order.first) && order.second.expulsion().at_once();
  });
  if (bans.expulsions != before.expulsions) {
    const Census found = co_await census();
    if (!found.knows_all_holders() && !is_urgent) {
      co_return false;
    }
    for (const Sighting& seen : found.roll) {
      const Dismissed holder{seen.standing, seen.peer};
      if (seen.holds != 0 && bans.shuts_out(holder, ledger) && !before.shuts_out(holder, ledger)) {
        bans.spared.insert(holder);
      }
    }
  }
  Bans at_once;
  for (const auto& [id, order] : ledger.expulsions()) {
    if (order.expulsion().at_once()) {
      at_once.expulsions.insert(id);
    }
  }
  bans = bans.joined_with(at_once, ledger);
  if (!co_await choose_cuts(&bans, is_urgent)) {
    co_return false;
  }
  // Another's cut meanwhile would make this one's counts wrong.
  if (papers_.digest() != digest || before.covers(bans, ledger)) {
    co_return false;
  }
  papers_.make_key(bans);
  own_fingerprint_ = papers_.key()->fingerprint();
  runtime_.log.info(
      fmt::format("made a new key for an expulsion; expelled holders that are still needed: {}", bans.spared.size()));
  co_return true;
}

Task<bool> Warden::choose_cuts(Bans* bans, bool is_urgent) {
  const std::set<dht::PeerId> dismissed = bans->dismissed_peers();
  std::vector<wire::Seats::Range> ranges = co_await ranges_at_stake(dismissed);
  const Time deadline = runtime_.clock.now() + kClaimTime;
  for (CutClaim last;;) {
    Bans wanted = *bans;
    const auto is_lost = [&](dht::PeerId id) {
      return is_down(id) || (last.holders.contains(id) && dismissed.contains(id));
    };
    cut_what_can_go(wanted, ranges, is_lost, dht_.directory().peers().owing_records());
    if (std::ranges::includes(bans->cut, wanted.cut)) {
      *bans = std::move(wanted);
      co_return true;
    }
    // Those whom it need not shut out at once are spared until the next try.
    if (is_urgent || runtime_.clock.now() >= deadline) {
      co_return true;
    }
    std::set<dht::PeerId> claimed = cut_peers(wanted);
    std::ranges::set_intersection(last.holders, wanted.dismissed_peers(), std::inserter(claimed, claimed.end()));
    const Claiming outcome = co_await claim_cut(&dht_, &last, std::move(claimed), deadline);
    if (outcome == Claiming::won) {
      *bans = std::move(wanted);
    }
    if (outcome != Claiming::overtaken) {
      co_return true;
    }
    if (awaits_order_of(last, dismissed)) {
      co_return false;
    }
  }
}

bool Warden::awaits_order_of(const CutClaim& claim, const std::set<dht::PeerId>& dismissed) {
  const auto& routes = dht_.directory().routes();
  bool names_another_holder = false;
  routes.rows().ascend({}, [&](const dht::RouteRow& row) {
    names_another_holder = std::ranges::any_of(
        routes.holders(row), [&](dht::PeerId id) { return claim.holders.contains(id) && !dismissed.contains(id); });
    return !names_another_holder;
  });
  if (names_another_holder && std::exchange(strange_claim_, claim.version) != claim.version) {
    strange_since_ = runtime_.clock.now();
  }
  return names_another_holder && runtime_.clock.now() < strange_since_ + kOrderFollowsClaimWithin;
}

// Routes name no witnesses. But a range whose four holders all stay keeps its copies and its majority anyway.
Task<std::vector<wire::Seats::Range>> Warden::ranges_at_stake(std::set<dht::PeerId> dismissed) {
  struct Report {
    // The word of a peer that stays goes first, and then the later epoch.
    std::pair<bool, dht::Epoch> weight;
    dht::Epoch of_route = 0;
    wire::Seats::Range range;
  };
  const dht::Directory& directory = dht_.directory();
  const auto stays = [&](dht::PeerId id) { return !dismissed.contains(id) && !is_down(id); };
  std::map<dht::Key, Report> reports;
  std::set<dht::PeerId> informed;
  bool needs_witnesses = false;
  directory.routes().rows().ascend({}, [&](const dht::RouteRow& row) {
    const std::span<const dht::PeerId> holders = directory.routes().holders(row);
    if (!dismissed.empty() && (holders.size() < dht::kHolders || !std::ranges::all_of(holders, stays))) {
      // Until somebody vouches for them, none of them counts as serving.
      Report& report = reports[row.first] = {.of_route = row.epoch};
      std::ranges::for_each(holders, [&](dht::PeerId id) { report.range.add_others(static_cast<uint64_t>(id)); });
      if (const auto first = std::ranges::find_if(holders, stays); first != holders.end()) {
        informed.insert(*first);
      } else {
        needs_witnesses = true;
      }
    }
    return true;
  });
  std::vector<dht::PeerInfo> asked = directory.peers_near({}, directory.peer_count());
  std::erase_if(asked, [&](const dht::PeerInfo& peer) { return !needs_witnesses && !informed.contains(peer.id); });
  co_await ask_each(&runtime_.clock, &rpc_, std::move(asked), kSeats, [&](const auto& holder, std::string_view reply) {
    wire::Seats seats;
    seats.ParseFromArray(reply.data(), static_cast<int>(reply.size()));
    for (const wire::Seats::Range& range : seats.ranges()) {
      const std::pair weight(!dismissed.contains(holder.id), range.epoch());
      const auto report = reports.find(dht::Key{range.first()});
      if (report != reports.end() && range.epoch() >= report->second.of_route && weight >= report->second.weight) {
        report->second.weight = weight;
        report->second.range = range;
      }
    }
  });
  std::vector<wire::Seats::Range> ranges;
  for (Report& report : reports | std::views::values) {
    ranges.push_back(std::move(report.range));
  }
  co_return ranges;
}

bool Warden::is_down(dht::PeerId peer) const {
  const dht::PeerRow* row = dht_.directory().peers().find(peer);
  return row == nullptr || (row->gone() && !row->condition.leaving);
}

wire::Seats Warden::own_seats() const {
  wire::Seats seats;
  tell_of_neighbours(dht_.directory(), roll_, seats);
  for (const dht::RangeStatus& held : dht_.status().ranges) {
    if (!held.outdated) {
      wire::Seats::Range& range = *seats.add_ranges();
      range.set_first(static_cast<uint64_t>(held.range.first));
      range.set_epoch(held.epoch);
      // A holder without a lease cannot tell that they still serve.
      const bool is_witness = std::ranges::count(held.witnesses, dht_.self()) > 0;
      add_ids(held.answers_reads || is_witness ? *range.mutable_serving() : *range.mutable_others(), held.serving);
      add_ids(*range.mutable_others(), held.filling);
      add_ids(*range.mutable_others(), held.witnesses);
      range.set_unanimous(held.unanimous);
    }
  }
  return seats;
}

}  // namespace mosaic::members
