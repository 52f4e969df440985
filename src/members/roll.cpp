#include "members/roll.h"

#include "members/ask_each.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

constexpr Duration kPassOnInterval = 5s;
constexpr Duration kCheckInInterval = 10min;
constexpr Duration kFirstLook = 100ms;
// They fit one reply. A holder of a large network has about kRegistrars.
constexpr size_t kMaxSightings = 3000;
constexpr std::chrono::seconds kForgottenAfter = 24h * 30;
constexpr Duration kSaveDelay = 5s;
constexpr size_t kMaxNeighboursMet = 64;

Sighting sighting_of(const Card& card, dht::PeerId peer, Address address, bool holds, const Clock& clock) {
  return {.standing = card.standing(),
          .peer = peer,
          .host = address.host,
          .port = address.port,
          .role = card.role,
          .holds = holds && card.role == Role::hold,
          .seen = clock.calendar_time().time_since_epoch().count()};
}

void keep_latest_of_each(std::vector<Sighting>& sightings) {
  std::ranges::sort(sightings, std::greater(),
                    [](const Sighting& one) { return std::pair(one.standing.card, one.seen); });
  sightings.erase(std::ranges::unique(sightings, {}, &Sighting::standing).begin(), sightings.end());
}

uint64_t digest_of(std::span<const dht::PeerInfo> runs) {
  uint64_t digest = 0;
  for (const dht::PeerInfo& run : runs) {
    digest ^= static_cast<uint64_t>(run.incarnation);
  }
  return digest;
}

}  // namespace

Roll::Roll(Runtime& runtime, transport::Rpc& rpc, const dht::Directory& directory, const Papers& papers, bool is_new)
    : runtime_(runtime),
      rpc_(rpc),
      directory_(directory),
      papers_(papers),
      file_(runtime, "sightings", [this] { return packed_sightings(); }),
      neighbours_file_(runtime, "neighbours", [this] { return neighbours_met_; }),
      neighbours_met_(is_new ? std::string(bytes_of(directory.self().id)) : neighbours_file_.read()) {
  for (const std::string saved = file_.read(); const Sighting& sighting : list_in<Sighting>(saved)) {
    sightings_[sighting.standing.member] = sighting;
  }
  rpc.serve(kCheckIn, [this](const transport::Request& request) { request.reply(take(request) ? "taken" : ""); });
  rpc.serve(kSightings, [this](const transport::Request& request) {
    request.reply(std::string(bytes_of(own_sighting())) + packed_sightings());
  });
  tasks_.spawn(keep_checking_in());
  tasks_.spawn(keep_passing_on());
}

Sighting Roll::own_sighting() const {
  return sighting_of(papers_.lasting_card(), directory_.self().id, directory_.self().address,
                     !papers_.credentials().is_client, runtime_.clock);
}

std::string Roll::packed_sightings() const {
  std::string packed;
  for (const Sighting& sighting : sightings_ | std::views::values) {
    append(packed, sighting);
  }
  return packed;
}

std::vector<dht::PeerInfo> Roll::registrars_of(const Sighting& member) const {
  const auto place = ByteReader(bytes_of(member.standing.member)).read<dht::Key>();
  std::vector<dht::PeerInfo> registrars = directory_.peers_near(place, kRegistrars + 1);
  std::erase_if(registrars, [&](const dht::PeerInfo& peer) { return peer.id == member.peer; });
  registrars.resize(std::min(registrars.size(), kRegistrars));
  return registrars;
}

Task<> Roll::await_routes() {
  while (!directory_.has_routes()) {
    co_await Sleep(runtime_.clock, kFirstLook, kFirstLook);
  }
}

Task<> Roll::keep_passing_on() {
  co_await await_routes();
  while (papers_.card().role == Role::hold) {
    co_await meet_neighbours();
    co_await Sleep(runtime_.clock, kPassOnInterval, kSlackOfChores);
    co_await pass_on();
  }
}

Task<> Roll::meet_neighbours() {
  const dht::PeerId self = directory_.self().id;
  std::vector<dht::PeerInfo> unmet = directory_.peers_near(dht::Key{static_cast<uint64_t>(self)}, kRegistrars + 1);
  std::erase_if(unmet, [&](const dht::PeerInfo& peer) {
    return peer.id == self || std::ranges::count(list_in<dht::PeerId>(neighbours_met_), peer.id) > 0;
  });
  if (unmet.empty() || neighbours_met_.empty() || directory_.peers().is_client()) {
    co_return;
  }
  std::set<dht::PeerId> answered;
  const std::vector<Sighting> theirs = co_await ask(std::move(unmet), &answered);
  for (const Sighting& seen : theirs) {
    if (std::ranges::count(registrars_of(seen), self, &dht::PeerInfo::id) > 0) {
      keep_if_newer(seen);
    }
  }
  forget_oldest();
  for (const dht::PeerId id : answered) {
    if (neighbours_met_.size() >= kMaxNeighboursMet * sizeof(id)) {
      neighbours_met_.erase(0, sizeof(id));
    }
    append(neighbours_met_, id);
    neighbours_file_.save_after(0s);
  }
}

Task<> Roll::pass_on() {
  std::map<dht::PeerId, wire::CheckIn> parcels;
  std::map<MemberId, uint64_t> passed_to;
  for (const auto& [member, sighting] : sightings_) {
    const std::vector<dht::PeerInfo> registrars = registrars_of(sighting);
    passed_to[member] = digest_of(registrars);
    for (const dht::PeerInfo& registrar : registrars) {
      if (passed_to[member] != passed_to_[member] && registrar.id != directory_.self().id) {
        append(*parcels[registrar.id].mutable_passed_on(), sighting);
      }
    }
  }
  std::vector<Task<std::optional<transport::Reply>>> calls;
  calls.reserve(parcels.size());
  for (const auto& [id, parcel] : parcels) {
    calls.push_back(rpc_.call(directory_.peer(id)->contact(), kCheckIn, parcel.SerializeAsString(), {.timeout = 2s}));
  }
  const auto replies = co_await when_all(runtime_.clock, std::move(calls));
  if (std::ranges::all_of(replies, [](const auto& reply) { return reply.has_value(); })) {
    passed_to_ = std::move(passed_to);
  }
}

Task<> Roll::keep_checking_in() {
  co_await await_routes();
  wire::CheckIn request;
  request.set_card(std::string(bytes_of(papers_.lasting_card())));
  request.set_run_number(papers_.run_number());
  request.set_peer(static_cast<uint64_t>(directory_.self().id));
  request.set_holds(!papers_.credentials().is_client);
  for (Duration after_failure = 1s;;) {
    std::vector<Task<std::optional<transport::Reply>>> calls;
    for (const dht::PeerInfo& peer : registrars_of(own_sighting())) {
      calls.push_back(rpc_.call(peer.contact(), kCheckIn, request.SerializeAsString(), {.timeout = 2s}));
    }
    const auto replies = co_await when_all(runtime_.clock, std::move(calls));
    const auto taken = std::ranges::count_if(replies, [](const auto& reply) { return reply && !reply->body.empty(); });
    const Duration pause = 2 * taken > std::ssize(replies) ? kCheckInInterval : after_failure;
    after_failure = std::min(2 * after_failure, kCheckInInterval);
    co_await Sleep(runtime_.clock, runtime_.random.jitter(pause), kSlackOfChores);
  }
}

bool Roll::take(const transport::Request& request) {
  wire::CheckIn told;
  const std::optional<Card> card = told.ParseFromString(request.body) ? unpack<Card>(told.card()) : std::nullopt;
  const transport::Incarnation run = request.from.incarnation;
  if (!told.passed_on().empty() && role_of(run) == Role::hold) {
    for (const Sighting& seen : list_in<Sighting>(told.passed_on())) {
      keep_if_newer(seen);
    }
    forget_oldest();
    return true;
  }
  if (!card || (role_of(run) != Role::hold && run != incarnation_of(*card, told.run_number())) ||
      !papers_.ledger().admits(*card)) {
    return false;
  }
  keep(sighting_of(*card, dht::PeerId{told.peer()}, request.from.address, told.holds(), runtime_.clock));
  forget_oldest();
  return true;
}

void Roll::keep_if_newer(const Sighting& seen) {
  if (const auto known = sightings_.find(seen.standing.member);
      known == sightings_.end() || known->second.seen < seen.seen) {
    keep(seen);
  }
}

void Roll::keep(const Sighting& seen) {
  const Sighting before = std::exchange(sightings_[seen.standing.member], seen);
  const auto day_of = [](const Sighting& sighting) { return sighting.seen / (24h / 1s); };
  if (before.standing != seen.standing || before.peer != seen.peer || day_of(before) != day_of(seen)) {
    file_.save_after(kSaveDelay);
  }
}

void Roll::forget_oldest() {
  const int64_t long_ago = (runtime_.clock.calendar_time() - kForgottenAfter).time_since_epoch().count();
  std::erase_if(sightings_, [&](const auto& entry) {
    // One that is overdue by far has seen the calendar jump, or this holder was off. Nothing tells which.
    const bool has_just_expired = entry.second.seen >= long_ago - (24h / 1s);
    return entry.second.seen < long_ago &&
           (has_just_expired || runtime_.clock.now() >= doubted_since_ + kForgottenAfter);
  });
  if (std::ranges::none_of(sightings_, [&](const auto& entry) { return entry.second.seen < long_ago; })) {
    doubted_since_ = runtime_.clock.now();
  }
  while (sightings_.size() > kMaxSightings) {
    sightings_.erase(std::ranges::min_element(sightings_, {}, [](const auto& entry) { return entry.second.seen; }));
  }
}

Task<std::vector<Sighting>> Roll::ask(std::vector<dht::PeerInfo> holders, std::set<dht::PeerId>* answered) {
  std::vector<Sighting> all;
  std::map<CardId, Sighting> own_words;
  size_t distinct = 0;
  co_await ask_each(&runtime_.clock, &rpc_, std::move(holders), kSightings,
                    [&](const auto& holder, std::string_view reply) {
                      if (answered != nullptr) {
                        answered->insert(holder.id);
                      }
                      std::ranges::copy(list_in<Sighting>(reply), std::back_inserter(all));
                      if (reply.size() >= sizeof(Sighting)) {
                        const auto own = ByteReader(reply).read<Sighting>();
                        own_words[own.standing.card] = own;
                      }
                      // Three in four are repeats.
                      if (all.size() > distinct + (distinct / 4) + kMaxSightings) {
                        keep_latest_of_each(all);
                        distinct = all.size();
                      }
                    });
  keep_latest_of_each(all);
  // The dates are from registrars' calendars, so the latest may be out of date.
  for (Sighting& seen : all) {
    if (const auto own = own_words.find(seen.standing.card); own != own_words.end()) {
      seen = own->second;
    }
  }
  co_return all;
}

}  // namespace mosaic::members
