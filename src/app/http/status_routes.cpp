#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <map>
#include <numeric>

#include "app/http/json.h"
#include "app/http/routes.h"
#include "app/peer/door.h"
#include "app/peer/relaying.h"
#include "app/version.h"
#include "dht/directory/directory.h"
#include "dht/juries/hearings.h"
#include "dht/reads/reads.h"
#include "members/lobby_port.h"
#include "runtime/stopwatch.h"
#include "search/hex.h"
#include "search/records/repair_steps.h"
#include "transport/cipher.h"

namespace mosaic::app {

namespace {

constexpr std::array<std::string_view, transport::kPriorities> kClassNames = {"control", "search", "write",
                                                                              "background"};

struct ProcessUsage {
  double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  uint64_t resident_bytes = 0;
  // Resident, without mapped files, which the kernel can take back.
  uint64_t private_bytes = 0;

  static ProcessUsage now() {
    uint64_t mapped_pages = 0;
    uint64_t resident_pages = 0;
    uint64_t file_pages = 0;
    std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages >> file_pages;
    const uint64_t page_bytes = getpagesize();
    return {.resident_bytes = resident_pages * page_bytes, .private_bytes = (resident_pages - file_pages) * page_bytes};
  }
};

transport::Traffic total(const std::array<transport::Traffic, transport::kPriorities>& classes) {
  transport::Traffic sum;
  for (const transport::Traffic& traffic : classes) {
    sum = {sum.messages + traffic.messages, sum.datagrams + traffic.datagrams, sum.bytes + traffic.bytes};
  }
  return sum;
}

Json first_addresses_of(const dht::SomePeers& peers) {
  Json addresses = Json::array();
  for (const Address address : peers.first) {
    addresses.push_back(address.text());
  }
  return addresses;
}

Json describe(const Health& health) {
  return {{"state", health.state_name()},
          {"reasons", health.reasons},
          {"copies", health.copies ? Json(*health.copies) : Json()},
          {"slow", first_addresses_of(health.slow)},
          {"full", first_addresses_of(health.full)},
          {"gone", first_addresses_of(health.gone)}};
}

Json describe(const transport::Traffic& traffic) {
  return {{"messages", traffic.messages}, {"datagrams", traffic.datagrams}, {"bytes", traffic.bytes}};
}

Json describe(const dht::RangeStatus& range) {
  return {{"range", range.range.text()},
          {"epoch", range.epoch},
          {"role", range.role},
          {"serving", addresses_of(range.serving)},
          {"filling", addresses_of(range.filling)},
          {"witnesses", addresses_of(range.witnesses)},
          {"bytes", static_cast<uint64_t>(range.load.bytes)},
          {"reads_per_second", range.load.reads_per_second}};
}

// The Prometheus text format. A name that ends in _total is a counter.
class Metrics {
 public:
  template <typename Number>
  void add(std::string_view name, std::string_view help, Number value) {
    declare(name, help);
    text_ += fmt::format("{} {}\n", name, value);
  }

  template <typename ValueOf>
  void add_by_class(std::string_view name, std::string_view help, ValueOf value_of) {
    declare(name, help);
    for (size_t i = 0; i < kClassNames.size(); ++i) {
      add_sample(name, fmt::format(R"(class="{}")", kClassNames.at(i)), value_of(i));
    }
  }

  void declare(std::string_view name, std::string_view help) {
    declare(name, help, name.ends_with("_total") ? "counter" : "gauge");
  }

  void declare(std::string_view name, std::string_view help, std::string_view type) {
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  }

  // Of the metric that was declared last. The labels' values must need no escaping.
  template <typename Number>
  void add_sample(std::string_view name, std::string_view labels, Number value) {
    text_ += fmt::format("{}{{{}}} {}\n", name, labels, value);
  }

  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

void add_health_metrics(Metrics& metrics, const Health& health) {
  metrics.declare("mosaic_health", "1 for the network's state, as far as this peer can tell.");
  for (const std::string_view state : Health::kStateNames) {
    metrics.add_sample("mosaic_health", fmt::format(R"(state="{}")", state), state == health.state_name() ? 1 : 0);
  }
  if (!health.copies) {
    return;
  }
  metrics.add("mosaic_fewest_copies", "Live copies of the range that has the fewest.", *health.copies);
  metrics.add("mosaic_ranges_short_of_copies", "In the whole network.", health.ranges_short_of_copies);
  metrics.add("mosaic_peers_slow", "Peers that writes no longer wait for, or that hold them up.", health.slow.count);
  metrics.add("mosaic_peers_full", "Peers that are full or cannot write.", health.full.count);
  metrics.add("mosaic_peers_gone", "Lost peers whose copies are still lacking.", health.gone.count);
}

void add_request_metrics(Metrics& metrics, const RequestTimes& requests) {
  const auto labels_of = [](const RequestTimes::key_type& route) {
    return fmt::format(R"(method="{}",route="{}")", route.first, route.second);
  };
  metrics.declare("mosaic_http_requests_total", "Requests that reached a route, or were busy on the way to it.");
  for (const auto& [route, times] : requests) {
    for (const auto& [status, count] : times.by_status) {
      metrics.add_sample("mosaic_http_requests_total", fmt::format(R"({},code="{}")", labels_of(route), status), count);
    }
  }
  metrics.declare("mosaic_http_request_duration_seconds", "From a request's last byte to its answer.", "histogram");
  for (const auto& [route, times] : requests) {
    const std::string labels = labels_of(route);
    uint64_t count = 0;
    for (size_t i = 0; i < times.by_bound.size(); ++i) {
      count += times.by_bound.at(i);
      const std::string bound =
          i < RouteTimes::kBounds.size() ? fmt::to_string(seconds(RouteTimes::kBounds.at(i))) : "+Inf";
      metrics.add_sample("mosaic_http_request_duration_seconds_bucket", fmt::format(R"({},le="{}")", labels, bound),
                         count);
    }
    metrics.add_sample("mosaic_http_request_duration_seconds_sum", labels, seconds(times.sum));
    metrics.add_sample("mosaic_http_request_duration_seconds_count", labels, count);
  }
}

void add_phase_metrics(Metrics& metrics, std::string_view name, const PhaseTimes& times) {
  metrics.declare(name, "By when each phase ended: within that many seconds of the arrival, and not a fifth sooner.");
  for (const auto& [phase, counts] : times.by_phase()) {
    for (const auto& [bucket, count] : counts) {
      const double bound = PhaseTimes::bound_in_seconds(bucket);
      metrics.add_sample(name, fmt::format(R"(phase="{}",seconds="{:.3g}")", phase, bound), count);
    }
  }
}

void add_last_read_metrics(Metrics& metrics, dht::Dht& dht) {
  const auto label_of = [](uint32_t machine) { return fmt::format(R"(machine="{:08x}")", machine); };
  metrics.declare("mosaic_machine_info", "The hash of this peer's machine.");
  metrics.add_sample("mosaic_machine_info", label_of(dht.self().machine), 1);
  metrics.declare("mosaic_last_lookups_total", "Searches, by the machine that their last lookup had first gone to.");
  for (const auto& [machine, count] : dht.reads().counters().last_reads_by_machine) {
    metrics.add_sample("mosaic_last_lookups_total", label_of(machine), count);
  }
}

// Nothing for the node's calls, which are counted by their method.
std::optional<std::string_view> kind_of_datagram(size_t first_byte) {
  if (first_byte == transport::kWireVersion || (first_byte & kPatientBit) != 0) {
    return std::nullopt;
  }
  if (first_byte == kRelayedMark) {
    return "relayed";
  }
  return first_byte == members::kLobbyMark ? "lobby" : first_byte == kKnockMark ? "knock" : "version";
}

void add_datagram_metrics(Metrics& metrics, const transport::Counters& rpc, std::span<const uint64_t> at_port) {
  metrics.declare("mosaic_method_datagrams_sent_total", "By the number of the call's method.");
  for (const auto& [method, count] : rpc.datagrams_by_method) {
    metrics.add_sample("mosaic_method_datagrams_sent_total", fmt::format(R"(method="{}")", method), count);
  }
  std::map<std::string_view, uint64_t> others;
  for (size_t first_byte = 0; first_byte < at_port.size(); ++first_byte) {
    if (const std::optional<std::string_view> kind = kind_of_datagram(first_byte)) {
      others[*kind] += at_port[first_byte];
    }
  }
  uint64_t all = total(rpc.sent).datagrams;
  metrics.declare("mosaic_other_datagrams_sent_total", "For orders and keys, tests of a port, and other versions.");
  for (const auto& [kind, count] : others) {
    metrics.add_sample("mosaic_other_datagrams_sent_total", fmt::format(R"(kind="{}")", kind), count);
    all += count;
  }
  metrics.add("mosaic_datagrams_sent_total", "To other peers, of all methods and other kinds.", all);
  metrics.add("mosaic_port_datagrams_sent_total", "As the peer's socket counts them.",
              std::reduce(at_port.begin(), at_port.end()));
}

void add_relay_metrics(Metrics& metrics, const relay::Relay& relay) {
  metrics.add("mosaic_relay_clients", "Clients that have a seat at this relay.", relay.clients());
  metrics.add("mosaic_relay_bytes_total", "Passed on for them and back.", relay.counters().bytes);
  metrics.add("mosaic_relay_over_quota_total", "Their datagrams that were dropped for it.",
              relay.counters().over_quota);
  metrics.add("mosaic_relay_unlisted_total", "Those dropped since no listed peer was at the far end.",
              relay.counters().unlisted);
}

void add_network_metrics(Metrics& metrics, search::Node& node) {
  const dht::Status status = node.dht().status();
  metrics.add("mosaic_ready", "1 once this peer has caught up.", status.ready ? 1 : 0);
  metrics.add("mosaic_peers", "Live peers that this one knows.", node.dht().directory().peer_count());
  metrics.add("mosaic_ranges", "Ranges that this peer holds or votes on.", status.ranges.size());
  metrics.add("mosaic_repairs_in_progress", "Its ranges that lack holders or are being filled.",
              status.repairs_in_progress);
  metrics.add("mosaic_epochs_decided_total", "Changes of its ranges' members.", status.epochs_decided);
  const dht::HubCounters& hubs = node.dht().hub_counters();
  metrics.add("mosaic_hub_shares_saved_total", "Parts of its publishes that a hub saved.", hubs.shares_saved);
  metrics.add("mosaic_hub_shares_unsaved_total", "Parts of which it had to write some or all directly.",
              hubs.shares_unsaved);
  metrics.add("mosaic_hub_shares_repeated_total", "Parts that it also sent to a reserve, since their hub was late.",
              hubs.shares_repeated);
  metrics.add("mosaic_hub_collections_total", "That it passed on as a hub.", hubs.collections);
  metrics.add("mosaic_repair_bytes_received_total", "Received to fill ranges.", status.repair_bytes_received);

  const dht::ReadCounters& reads = node.dht().reads().counters();
  const dht::Admission::Counters& door = node.dht().admission().counters();
  metrics.add("mosaic_searches_admitted_total", "Searches that this peer coordinated.", door.searches_admitted);
  metrics.add("mosaic_searches_refused_total", "Searches answered busy at the door.", door.searches_refused);
  metrics.add("mosaic_candidates_read_total", "Records that searches read to compare with their query.",
              node.searcher().candidates_read());
  metrics.add("mosaic_writes_refused_total", "Publishes and audits answered busy to spare searches.",
              door.writes_refused);
  metrics.add("mosaic_reads_total", "Lookups and record reads that this peer asked for.", reads.reads);
  metrics.add("mosaic_reads_failed_total", "Reads that no holder answered in time.", reads.failed_reads);
  metrics.add("mosaic_read_messages_total", "Messages that carried its reads.", reads.messages);
  metrics.add("mosaic_hedge_messages_total", "Messages sent because a holder was late.", reads.hedge_messages);
  metrics.add("mosaic_proofs_total", "Searches whose reads had to be shown to be current.", reads.proofs);
  metrics.add("mosaic_proofs_confirmed_total", "Those whose lookups waited for a holder's voters.",
              reads.proofs_with_confirmations);
  metrics.add("mosaic_proofs_failed_total", "Those that left a lookup in doubt.", reads.failed_proofs);
  metrics.add("mosaic_late_hearings_total", "Hearings that had to summon further jurors.",
              node.dht().reads().hearings().late());
  metrics.add("mosaic_tellings_total", "Times that it told the juries a time.", node.dht().status().tellings);
  metrics.add("mosaic_redirects_total", "Reads that went by a stale route.", reads.redirects);
  metrics.add("mosaic_spare_core_messages_total", "Messages of lookups that a spare core worked on.",
              reads.messages_answered_aside);

  const transport::Counters& rpc = node.rpc().counters();
  metrics.add("mosaic_bytes_sent_total", "To other peers.", total(rpc.sent).bytes);
  metrics.add("mosaic_datagrams_received_total", "From other peers.", total(rpc.received).datagrams);
  metrics.add("mosaic_bytes_received_total", "From other peers.", total(rpc.received).bytes);
  metrics.add_by_class("mosaic_class_datagrams_sent_total", "By purpose.",
                       [&](size_t i) { return rpc.sent.at(i).datagrams; });
  metrics.add_by_class("mosaic_class_bytes_sent_total", "By purpose.", [&](size_t i) { return rpc.sent.at(i).bytes; });
  metrics.add_by_class("mosaic_requests_dropped_total", "Other peers' requests given up under load.",
                       [&](size_t i) { return rpc.requests_dropped.at(i); });
  metrics.add("mosaic_datagrams_resent_total", "Sent again after a loss or a silence.", rpc.datagrams_resent);
  metrics.add("mosaic_datagrams_rejected_total", "Forged, replayed or of another network.", rpc.datagrams_rejected);
  metrics.add("mosaic_call_timeouts_total", "Calls to other peers that got no reply.", rpc.timeouts);
  metrics.add("mosaic_queue_delay_seconds", "How long lookups have lately waited here.",
              std::chrono::duration<double>(node.rpc().queue_delay()).count());
  metrics.add("mosaic_congestion_seconds", "The standing queue here or at a middling peer. It closes the door.",
              std::chrono::duration<double>(node.rpc().congestion()).count());
  metrics.add("mosaic_lag_seconds", "How much slower than usual others take this peer to be. Readers avoid it if so.",
              std::chrono::duration<double>(node.dht().directory().grades().lag_of(node.dht().self())).count());
  metrics.add("mosaic_retry_balance", "Extra messages that this peer can still afford.",
              node.rpc().retries().balance());
}

void add_index_metrics(Metrics& metrics, search::Node& node) {
  const storage::StoreTotals store = node.store().totals();
  metrics.add("mosaic_postings_stored", "Live postings on this peer.", store.postings);
  metrics.add("mosaic_images_stored", "Records on this peer.", node.images_stored());
  metrics.add("mosaic_records_to_tidy", "Records awaiting a check or clean-up.", node.records_to_tidy());
  metrics.add("mosaic_disk_bytes", "Size of the store's files.", store.disk_bytes);
  metrics.add("mosaic_disk_room_bytes", "What the store may still take on.", node.store().room_bytes());
  metrics.add("mosaic_lookups_served_total", "Lookups answered from this peer's lists.", store.lookups);
  metrics.add("mosaic_postings_scanned_total", "Signatures compared for those lookups.", store.postings_scanned);
  metrics.add("mosaic_disk_bytes_written_total", "Including compaction.", store.bytes_written);
  metrics.add("mosaic_disk_syncs_total", "Calls to sync the disk.", store.syncs);
  metrics.add("mosaic_disk_damage_total", "Failed checksums.", store.damage_found);

  const index::IndexStatus words = node.index().status();
  metrics.add("mosaic_words", "Words in the vocabulary that this peer knows.", words.words);
  metrics.add("mosaic_word_splits_total", "Words that retired by splitting.", words.splits);
  metrics.add("mosaic_word_merges_total", "Words that retired by merging.", words.merges);
  metrics.add("mosaic_handovers_in_progress", "Of words that this peer holds.", words.in_progress);
  metrics.add("mosaic_postings_handed_over_total", "Copied to successors by this peer.", words.postings_handed_over);

  const search::RepairCounters& repair = node.repair_counters();
  metrics.add("mosaic_recovery_postings_checked_total", "Asked after for ranges that a recovery rebuilt.",
              repair.postings_checked);
  metrics.add("mosaic_recovery_postings_resent_total", "Of those, found lacking and saved again.",
              repair.postings_resent);
}

}  // namespace

Reply get_status(Call call) {
  const bool detail = call.parameters.flag("detail");
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  Site& site = call.site;
  search::Node& node = site.node;
  const dht::Status status = node.dht().status();
  const index::IndexStatus words = node.index().status();
  const storage::StoreTotals store = node.store().totals();
  const Reachability& reachability = site.probes.reachability();
  const std::optional<Address> relay = site.relaying.used_relay();
  const ProcessUsage usage = ProcessUsage::now();
  Json answer = {{"ready", status.ready},
                 {"peers", node.dht().directory().peer_count()},
                 {"vocabulary",
                  {{"words", words.words},
                   {"digest", hex_number(words.digest)},
                   {"splits", words.splits},
                   {"merges", words.merges},
                   {"stripes", words.stripes},
                   {"in_progress", words.in_progress},
                   {"split_at", words.split_at}}},
                 {"stored",
                  {{"postings", store.postings},
                   {"images", node.images_stored()},
                   {"bytes", store.disk_bytes},
                   {"room_bytes", node.store().room_bytes()}}},
                 {"served", {{"lookups", store.lookups}, {"postings_scanned", store.postings_scanned}}},
                 {"repairs_in_progress", status.repairs_in_progress},
                 {"health", describe(site.health.assess())},
                 {"state", site.health.why_not_ready(status).value_or("ready")},
                 {"version", exact_version()},
                 {"id", hex_number(node.dht().self().id)},
                 {"address", site.options.address.text()},
                 {"machine", site.options.dht.machine},
                 {"region", site.options.dht.region},
                 {"client_only", site.options.dht.client_only},
                 {"relay", relay ? Json(relay->text()) : Json()},
                 {"publisher", search::to_hex(bytes_of(node.publisher().id()))},
                 {"reads_pictures", site.images.reads_pictures()},
                 {"reachability",
                  {{"reachable", reachability.reachable ? Json(*reachability.reachable) : Json()},
                   {"explanation", reachability.explanation}}},
                 {"traffic",
                  {{"sent", describe(total(node.rpc().counters().sent))},
                   {"received", describe(total(node.rpc().counters().received))}}},
                 {"process",
                  {{"cpu_seconds", usage.cpu_seconds},
                   {"resident_bytes", usage.resident_bytes},
                   {"private_bytes", usage.private_bytes}}}};
  if (detail) {
    Json& ranges = answer["ranges"] = Json::array();
    for (const dht::RangeStatus& range : status.ranges) {
      ranges.push_back(describe(range));
    }
  }
  co_return json_response(answer);
}

// The table of routes has checked it.
Reply check_token(Call /*call*/) { co_return json_response({{"valid", true}}); }

Reply get_metrics(Call call) {
  Metrics metrics;
  const ProcessUsage usage = ProcessUsage::now();
  metrics.add("process_cpu_seconds_total", "User and system time, without the extractor's.", usage.cpu_seconds);
  metrics.add("process_resident_memory_bytes", "Including mapped files.", usage.resident_bytes);
  metrics.add("mosaic_private_memory_bytes", "Resident memory without mapped files.", usage.private_bytes);
  metrics.declare("mosaic_build_info", "This peer's exact version.");
  metrics.add_sample("mosaic_build_info", fmt::format(R"(version="{}")", exact_version()), 1);
  add_health_metrics(metrics, call.site.health.assess());
  add_request_metrics(metrics, call.site.request_times);
  add_network_metrics(metrics, call.site.node);
  add_datagram_metrics(metrics, call.site.node.rpc().counters(), call.site.datagrams_sent);
  add_phase_metrics(metrics, "mosaic_search_phases_total", call.site.node.searcher().phase_times());
  add_phase_metrics(metrics, "mosaic_publish_phases_total", call.site.node.publisher().phase_times());
  add_last_read_metrics(metrics, call.site.node.dht());
  add_index_metrics(metrics, call.site.node);
  if (const relay::Relay* relay = call.site.relaying.own_relay()) {
    add_relay_metrics(metrics, *relay);
  }
  co_return HttpResponse{.media_type = "text/plain; version=0.0.4; charset=utf-8", .body = metrics.text()};
}

}  // namespace mosaic::app
