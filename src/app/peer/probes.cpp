#include "app/peer/probes.h"

#include <fmt/format.h>

#include "app/version.h"
#include "dht/consensus/lineage.h"
#include "dht/directory/directory.h"

namespace mosaic::app {

namespace {

constexpr transport::Method kReport{79, transport::Priority::write};

constexpr Duration kPingTime = 2s;
constexpr Duration kReportTime = 1s;
constexpr Duration kUnreachableInterval = 2s;
constexpr Duration kReachableInterval = 1min;
constexpr size_t kPeersAsked = 4;

}  // namespace

Probes::Probes(Runtime& runtime, search::Node& node, dht::Options options)
    : runtime_(runtime), node_(node), options_(std::move(options)) {
  transport::Rpc& rpc = node.rpc();
  rpc.serve(kPing, [](const transport::Request& request) { request.reply({}); });
  rpc.serve(kReport, [this](const transport::Request& request) { request.reply(own_report().SerializeAsString()); });
  reachability_.explanation = "No other peer has been asked yet.";
}

wire::PeerReport Probes::own_report() const {
  const dht::Status status = node_.dht().status();
  const storage::StoreTotals totals = node_.store().totals();
  wire::PeerReport report;
  report.set_version(std::string(exact_version()));
  report.set_machine(options_.machine);
  report.set_region(options_.region);
  report.set_ready(status.ready);
  for (const dht::RangeStatus& range : status.ranges) {
    report.set_ranges(report.ranges() + (range.role == "witness" || range.role == "suspended" ? 0 : 1));
    report.set_reads_per_second(report.reads_per_second() + range.load.reads_per_second);
  }
  report.set_postings(totals.postings);
  report.set_images(node_.images_stored());
  report.set_bytes(totals.disk_bytes);
  report.set_lookups(totals.lookups);
  return report;
}

Task<std::optional<wire::PeerReport>> Probes::report_of(dht::PeerInfo peer) {
  return node_.rpc().ask<wire::PeerReport>(peer.contact(), kReport, wire::Empty(), kReportTime);
}

std::vector<Address> Probes::peers_to_ask() {
  std::vector<Address> addresses;
  for (const dht::PeerInfo& peer : node_.dht().directory().random_peers(kPeersAsked)) {
    addresses.push_back(peer.address);
  }
  std::erase(addresses, node_.rpc().self().address);
  // A peer that cannot be reached never hears of any other.
  return addresses.empty() ? options_.contacts : addresses;
}

void Probes::note_silence(const std::vector<Address>& asked) {
  const std::optional<std::string> refusal = node_.dht().lineage().why_refused();
  if (const std::optional<std::string> cause = refusal ? refusal : node_.rpc().version_mismatch()) {
    note({false, *cause});
    return;
  }
  constexpr std::string_view kOpening = "No reply from";
  if (asked.empty() || reachability_.explanation.starts_with(kOpening)) {
    return;
  }
  std::vector<std::string> names(asked.size());
  std::ranges::transform(asked, names.begin(), &Address::text);
  note({false, fmt::format("{} {}. Check that they are running and that the invite is theirs. If so, UDP may be "
                           "blocked here, as it is in many offices.",
                           kOpening, fmt::join(names, ", "))});
  if (const Address self = node_.rpc().self().address; !options_.client_only && self.host != 0) {
    reachability_.explanation += fmt::format(
        " Replies go to {}: check any --advertise, and that the firewall lets UDP out and in.", self.text());
  }
  runtime_.log.warn(reachability_.explanation);
}

Task<> Probes::keep_checking() {
  const std::string self = node_.rpc().self().address.text();
  for (;;) {
    const std::vector<Address> asked = peers_to_ask();
    std::optional<Address> answered;
    for (const Address peer : asked) {
      if (co_await node_.rpc().call({peer}, kPing, {}, {.timeout = kPingTime})) {
        answered = peer;
        break;
      }
    }
    if (answered) {
      note({true, options_.client_only
                      ? fmt::format("The peer at {} answers this one.", answered->text())
                      : fmt::format("The peer at {} reached this one at {}.", answered->text(), self)});
    } else {
      note_silence(asked);
    }
    co_await Sleep(runtime_.clock, runtime_.random.jitter(answered ? kReachableInterval : kUnreachableInterval));
  }
}

}  // namespace mosaic::app
