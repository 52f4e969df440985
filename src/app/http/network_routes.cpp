#include "app/http/json.h"
#include "app/http/member_routes.h"
#include "app/http/peer_id.h"
#include "dht/consensus/lineage.h"
#include "dht/directory/directory.h"
#include "dht/upgrade/gate.h"
#include "index/vocabulary/loops.h"
#include "index/vocabulary/vocabulary_file.h"

namespace mosaic::app {

namespace {

constexpr size_t kUsualPeersListed = 64;
constexpr size_t kMaxPeersListed = 256;
constexpr size_t kUsualWordsListed = 10;
constexpr size_t kMaxWordsListed = 100;

Task<Json> describe_peer(Site* site, dht::Directory::ListedPeer peer) {
  const dht::PeerRow* row = site->node.dht().directory().peers().find(peer.info.id);
  const dht::Condition condition = row != nullptr ? row->condition : dht::Condition();
  Json object = {{"id", hex_number(peer.info.id)},
                 {"address", peer.info.address.text()},
                 {"self", peer.info.id == site->node.dht().self().id},
                 {"gone", peer.gone},
                 {"left", bool{condition.leaving}},
                 {"slow", !peer.gone && condition.slow},
                 {"full", !peer.gone && condition.full}};
  const std::optional<wire::PeerReport> report = peer.gone ? std::nullopt : co_await site->probes.report_of(peer.info);
  object["answered"] = report.has_value();
  if (report) {
    object.update({{"version", report->version()},
                   {"machine", report->machine()},
                   {"region", report->region()},
                   {"ready", report->ready()},
                   {"ranges", report->ranges()},
                   {"postings", report->postings()},
                   {"images", report->images()},
                   {"bytes", report->bytes()},
                   {"lookups", report->lookups()},
                   {"reads_per_second", report->reads_per_second()}});
  }
  co_return object;
}

Json describe(const std::vector<index::WordReport>& words, const dht::CopyCounter& copies) {
  Json described = Json::array();
  for (const index::WordReport& word : words) {
    Json object = {{"word", hex_number(word.word)},
                   {"postings", word.postings},
                   {"lookups_per_second", word.lookups_per_second},
                   {"holders", addresses_of(copies.live_among(word.holders))}};
    if (word.handover) {
      object["handover"] = {
          {"rule", word.handover->rule}, {"cause", word.handover->cause}, {"progress", word.handover->progress}};
    }
    described.push_back(std::move(object));
  }
  return described;
}

// Adds to `answer` the page that the call asks for. `list` is like Directory::list_peers.
Reply with_page_of_peers(Call call, Json answer,
                         std::function<std::vector<dht::Directory::ListedPeer>(dht::PeerId, size_t)> list) {
  const auto from = call.parameters.parsed("from", "a peer's id", parse_peer_id).value_or(dht::PeerId{});
  const size_t limit = call.parameters.integer("limit", 1, kMaxPeersListed).value_or(kUsualPeersListed);
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  std::vector<Task<Json>> descriptions;
  std::string next;
  for (const dht::Directory::ListedPeer& peer : list(from, limit + 1)) {
    if (peer.info.id < from) {
      break;
    }
    if (descriptions.size() == limit) {
      next = hex_number(peer.info.id);
    } else {
      descriptions.push_back(describe_peer(&call.site, peer));
    }
  }
  const std::vector<Json> peers = co_await when_all(call.site.runtime.clock, std::move(descriptions));
  answer.update({{"peers", peers}, {"next", next}});
  co_return json_response(answer);
}

}  // namespace

Reply list_peers(Call call) {
  const dht::Directory& directory = call.site.node.dht().directory();
  return with_page_of_peers(std::move(call), {{"total", directory.peer_count()}},
                            [&directory](dht::PeerId from, size_t count) { return directory.list_peers(from, count); });
}

Reply get_upgrade(Call call) {
  dht::Dht& dht = call.site.node.dht();
  const dht::Gate& gate = dht.gate();
  const dht::Release& release = call.site.options.dht.release;
  const std::optional<std::string> obstacle = gate.ready_count() > 0 ? co_await gate.obstacle() : std::nullopt;
  Json answer = {{"level", dht.level()},        {"lowest", release.lowest},
                 {"highest", release.highest},  {"holders", dht.directory().peer_count()},
                 {"ready", gate.ready_count()}, {"grace_seconds", gate.grace_left() / 1s}};
  if (obstacle) {
    answer["obstacle"] = *obstacle;
  }
  co_return co_await with_page_of_peers(std::move(call), std::move(answer), std::bind_front(&dht::Gate::behind, &gate));
}

Reply open_next_level(Call call) {
  dht::Dht& dht = call.site.node.dht();
  const Time deadline = call.deadline();
  // With no level left to open it succeeds, so it is safe to repeat.
  if (dht.gate().ready_count() > 0) {
    if (std::optional<std::string> reason = co_await dht.gate().open_now(deadline)) {
      const bool timed_out = call.site.runtime.clock.now() >= deadline;
      co_return Failure{timed_out ? Failure::Kind::busy : Failure::Kind::bad_request, std::move(*reason)};
    }
  }
  co_return json_response({{"level", dht.level()}});
}

Reply list_words(Call call) {
  const size_t limit = call.parameters.integer("limit", 1, kMaxWordsListed).value_or(kUsualWordsListed);
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  const index::WordsReport report = co_await call.site.node.index().report_words(limit, call.deadline());
  const dht::CopyCounter& copies = call.site.health.copy_counter();
  co_return json_response({{"words", call.site.node.index().status().words},
                           {"postings", report.postings},
                           {"each_range_once", report.has_each_range_once},
                           {"peers_asked", report.peers_asked},
                           {"peers_answered", report.peers_answered},
                           {"largest", describe(report.largest, copies)},
                           {"busiest", describe(report.busiest, copies)},
                           {"handovers", describe(report.handovers, copies)}});
}

Reply export_words(Call call) {
  const index::Vocabulary& vocabulary = call.site.node.index().vocabulary();
  dht::Dht& dht = call.site.node.dht();
  // The last survivor of a network has nobody to hear from, and its words are all that there are.
  constexpr Duration kAloneAfter = 5s;
  const bool is_alone = !dht.status().ranges.empty() &&
                        (dht.directory().peer_count() <= 1 || dht.gossip().unanswered_for() > kAloneAfter);
  if (!dht.gossip().caught_up() && !is_alone) {
    co_return Failure{Failure::Kind::busy, "this peer is still fetching the vocabulary; try again"};
  }
  std::shared_ptr<const std::string> file = call.site.exported_words.lock();
  if (!file || call.site.exported_digest != vocabulary.digest()) {
    file = std::make_shared<const std::string>(index::export_vocabulary(vocabulary));
    call.site.exported_words = file;
    call.site.exported_digest = vocabulary.digest();
  }
  co_return HttpResponse{.media_type = "application/octet-stream", .shared_body = std::move(file)};
}

Reply import_words(Call call) {
  if (std::optional<Failure> failure = refuse_guest(call.site)) {
    co_return *failure;
  }
  std::vector<index::Plan> plans;
  if (!index::read_vocabulary_file(call.body, [&](index::Plan plan) { plans.push_back(std::move(plan)); })) {
    co_return bad_request("this is not a whole vocabulary file; make one with `mosaic words --export`");
  }
  if (index::form_a_loop(plans, call.site.node.index().vocabulary())) {
    co_return bad_request("this vocabulary leads from a word back to itself; make one with `mosaic words --export`");
  }
  const size_t count = plans.size();
  if (!co_await call.site.node.index().propose(std::move(plans), call.deadline())) {
    co_return Failure{Failure::Kind::busy, "some of the words' holders did not answer in time; it is safe to repeat"};
  }
  co_return saved_response({{"retirements", count}});
}

Reply leave_network(Call call) {
  const Time deadline = call.deadline();
  if (std::optional<std::string> reason = co_await call.site.node.dht().leave(deadline)) {
    const bool timed_out = call.site.runtime.clock.now() >= deadline;
    co_return Failure{timed_out ? Failure::Kind::busy : Failure::Kind::forbidden, std::move(*reason)};
  }
  co_await pass_on_members(call.site);
  call.site.note_leaving();
  call.site.runtime.log.info("left the network");
  HttpResponse response = json_response({{"left", true}});
  response.afterwards = call.site.stop;
  co_return response;
}

Reply force_recovery(Call call) {
  if (call.site.options.dht.client_only) {
    co_return Failure{Failure::Kind::forbidden, "a client holds no copies; run this at a peer that does"};
  }
  dht::Recovery recovery = co_await call.site.node.dht().force_recovery();
  if (recovery.failure) {
    call.site.runtime.log.warn("recover: " + *recovery.failure);
    // Clients repeat a request that is `busy` or `forbidden`, which would give up a silent peer's disk.
    co_return Failure{Failure::Kind::bad_request, std::move(*recovery.failure)};
  }
  Json ranges = Json::array();
  for (const dht::Range range : recovery.rebuilt) {
    ranges.push_back(range.text());
  }
  Json answer{{"ranges", std::move(ranges)}};
  if (!recovery.rebuilt.empty()) {
    answer["answered"] = recovery.answered;
    answer["absent"] = Json::array();
    std::ranges::transform(recovery.absent, std::back_inserter(answer["absent"]), &Address::text);
  }
  co_return json_response(answer);
}

}  // namespace mosaic::app
