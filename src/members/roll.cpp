#include "members/roll.h"

#include "members/ask_each.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

// The holders that follow a member's id on the ring.
constexpr size_t kRegistrars = 3;
constexpr Duration kCheckInInterval = 10min;
constexpr Duration kFirstLook = 100ms;
// They fit one reply. A holder of a large network has about kRegistrars.
constexpr size_t kMaxSightings = 3000;
constexpr std::chrono::seconds kForgottenAfter = 24h * 30;
constexpr Duration kSaveDelay = 5s;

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

}  // namespace

Roll::Roll(Runtime& runtime, transport::Rpc& rpc, const dht::Directory& directory, const Papers& papers)
    : runtime_(runtime), rpc_(rpc), directory_(directory), papers_(papers), file_(runtime, "sightings", [this] {
        return packed_sightings();
      }) {
  for (const std::string saved = file_.read(); const Sighting& sighting : list_in<Sighting>(saved)) {
    sightings_[sighting.standing.member] = sighting;
  }
  rpc.serve(kCheckIn, [this](const transport::Request& request) { request.reply(take(request) ? "taken" : ""); });
  rpc.serve(kSightings, [this](const transport::Request& request) {
    request.reply(std::string(bytes_of(own_sighting())) + packed_sightings());
  });
  tasks_.spawn(keep_checking_in());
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

Task<> Roll::keep_checking_in() {
  while (!directory_.has_routes()) {
    co_await Sleep(runtime_.clock, kFirstLook, kFirstLook);
  }
  wire::CheckIn request;
  request.set_card(std::string(bytes_of(papers_.lasting_card())));
  request.set_run_number(papers_.run_number());
  request.set_peer(static_cast<uint64_t>(directory_.self().id));
  request.set_holds(!papers_.credentials().is_client);
  const auto place = ByteReader(bytes_of(papers_.card().member())).read<dht::Key>();
  for (Duration after_failure = 1s;;) {
    std::vector<Task<std::optional<transport::Reply>>> calls;
    for (const dht::PeerInfo& peer : directory_.peers_near(place, kRegistrars + 1)) {
      if (peer.id != directory_.self().id && calls.size() < kRegistrars) {
        calls.push_back(rpc_.call(peer.contact(), kCheckIn, request.SerializeAsString(), {.timeout = 2s}));
      }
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
  if (!card || (role_of(run) != Role::hold && run != incarnation_of(*card, told.run_number())) ||
      !papers_.ledger().admits(*card)) {
    return false;
  }
  const Sighting seen =
      sighting_of(*card, dht::PeerId{told.peer()}, request.from.address, told.holds(), runtime_.clock);
  const Sighting before = std::exchange(sightings_[seen.standing.member], seen);
  const auto day_of = [](const Sighting& sighting) { return sighting.seen / (24h / 1s); };
  if (before.standing != seen.standing || before.peer != seen.peer || day_of(before) != day_of(seen)) {
    file_.save_after(kSaveDelay);
  }
  std::erase_if(sightings_, [&](const auto& entry) { return entry.second.seen < seen.seen - kForgottenAfter.count(); });
  if (sightings_.size() > kMaxSightings) {
    sightings_.erase(std::ranges::min_element(sightings_, {}, [](const auto& entry) { return entry.second.seen; }));
  }
  return true;
}

Task<std::vector<Sighting>> Roll::ask(std::vector<dht::PeerInfo> holders) {
  std::vector<Sighting> all;
  size_t distinct = 0;
  co_await ask_each(&runtime_.clock, &rpc_, std::move(holders), kSightings,
                    [&](const auto& /*holder*/, std::string_view reply) {
                      std::ranges::copy(list_in<Sighting>(reply), std::back_inserter(all));
                      // Three in four are repeats.
                      if (all.size() > distinct + (distinct / 4) + kMaxSightings) {
                        keep_latest_of_each(all);
                        distinct = all.size();
                      }
                    });
  keep_latest_of_each(all);
  co_return all;
}

}  // namespace mosaic::members
