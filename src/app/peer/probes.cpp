#include "app/peer/probes.h"

#include <fmt/format.h>

#include "dht/routing/directory.h"

namespace mosaic::app {

namespace {

constexpr transport::Method kCallBack{77, transport::Priority::write};
constexpr transport::Method kPing{78, transport::Priority::control};
constexpr transport::Method kReport{79, transport::Priority::write};

constexpr Duration kPingTime = 2s;
constexpr Duration kReportTime = 1s;
constexpr Duration kUnansweredInterval = 2s;
constexpr Duration kUnreachableInterval = 30s;
constexpr Duration kReachableInterval = 10min;

}  // namespace

Probes::Probes(Runtime& runtime, search::Node& node, dht::Options options)
    : runtime_(runtime), node_(node), options_(std::move(options)) {
  transport::Rpc& rpc = node.rpc();
  rpc.serve(kPing, [](const transport::Request& request) { request.reply({}); });
  rpc.serve(kReport, [this](const transport::Request& request) { request.reply(own_report().SerializeAsString()); });
  rpc.answer<wire::CallBackQuestion>(kCallBack, tasks_,
                                     [this](transport::Contact from, wire::CallBackQuestion question) {
                                       return call_back(from, std::move(question));
                                     });
  if (options_.client_only) {
    reachability_.explanation = "This peer is only a client, so no other peer needs to reach it.";
  } else {
    reachability_.explanation =
        "No other peer has answered yet. If some are running, check that the invite is this network's, and that UDP "
        "gets through to them.";
    tasks_.spawn(keep_checking());
  }
}

wire::PeerReport Probes::own_report() const {
  const dht::Status status = node_.dht().status();
  const index::StoreTotals totals = node_.store().totals();
  wire::PeerReport report;
  report.set_machine(options_.machine);
  report.set_region(options_.region);
  report.set_ready(status.ready);
  for (const dht::RangeStatus& range : status.ranges) {
    report.set_ranges(report.ranges() + (range.role == "witness" ? 0 : 1));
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

Task<wire::CallBackAnswer> Probes::call_back(transport::Contact from, wire::CallBackQuestion question) {
  const std::optional<transport::Reply> reply =
      co_await node_.rpc().call({Address::unpack(question.address())}, kPing, {}, {.timeout = kPingTime});
  wire::CallBackAnswer answer;
  answer.set_incarnation_reached(reply ? static_cast<uint64_t>(reply->from) : 0);
  answer.set_source_address(from.address.packed());
  co_return answer;
}

Task<> Probes::keep_checking() {
  for (Duration wait = 200ms;;) {
    co_await Sleep(runtime_.clock, runtime_.random.jitter(wait));
    std::optional<Reachability> found = co_await check();
    if (!found) {
      wait = kUnansweredInterval;
      continue;
    }
    if (found->reachable == false && reachability_.reachable != false) {
      runtime_.log.warn(found->explanation);
    }
    reachability_ = std::move(*found);
    wait = reachability_.reachable == true ? kReachableInterval : kUnreachableInterval;
  }
}

Task<std::optional<Reachability>> Probes::check() {
  const transport::Contact self = node_.rpc().self();
  std::vector<Address> helpers;
  for (const dht::PeerInfo& peer : node_.dht().directory().random_peers(2)) {
    helpers.push_back(peer.address);
  }
  std::erase(helpers, self.address);
  // A peer that cannot be reached may never hear of any other.
  if (helpers.empty() && !options_.contacts.empty()) {
    helpers.push_back(options_.contacts[runtime_.random.below(options_.contacts.size())]);
  }
  if (helpers.empty()) {
    co_return std::nullopt;
  }
  const Address helper = helpers.front();
  wire::CallBackQuestion question;
  question.set_address(self.address.packed());
  const auto answer = co_await node_.rpc().ask<wire::CallBackAnswer>({helper}, kCallBack, question, 2 * kPingTime);
  if (!answer) {
    co_return std::nullopt;
  }
  if (answer->incarnation_reached() == static_cast<uint64_t>(self.incarnation)) {
    co_return Reachability{true,
                           fmt::format("The peer at {} reached this one at {}.", helper.text(), self.address.text())};
  }
  co_return Reachability{
      false, fmt::format("The peer at {} could not reach this one at {}, and sees its datagrams come from {}. Forward "
                         "that UDP port and correct --advertise, or run with --client-only.",
                         helper.text(), self.address.text(), Address::unpack(answer->source_address()).text())};
}

}  // namespace mosaic::app
