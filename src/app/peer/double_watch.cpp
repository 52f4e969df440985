#include "app/peer/double_watch.h"

#include "app/peer/probes.pb.h"
#include "dht/directory/directory.h"

namespace mosaic::app {

namespace {

constexpr transport::Method kAskAge{76, transport::Priority::control};
constexpr Duration kInterval = 1s;
constexpr Duration kAnswerTime = 2s;

Task<wire::Age> tell_age(transport::Incarnation incarnation, uint64_t milliseconds) {
  wire::Age age;
  age.set_incarnation(static_cast<uint64_t>(incarnation));
  age.set_milliseconds(milliseconds);
  co_return age;
}

}  // namespace

DoubleWatch::DoubleWatch(Clock& clock, search::Node& node, bool is_client, std::function<void(Address)> on_older_run)
    : clock_(clock), node_(node), is_client_(is_client), on_older_run_(std::move(on_older_run)), started_(clock.now()) {
  node.rpc().answer<wire::Empty>(kAskAge, tasks_, [this](transport::Contact, const wire::Empty&) {
    return tell_age(node_.dht().self().incarnation, age_ms());
  });
  tasks_.spawn(watch());
}

uint64_t DoubleWatch::age_ms() const { return static_cast<uint64_t>((clock_.now() - started_) / 1ms); }

Task<> DoubleWatch::watch() {
  // A run that has ended is asked once. One that lives goes on making claims.
  for (size_t asked = 0;;) {
    co_await Sleep(clock_, kInterval, kSlackOfChores);
    const dht::PeerTable::OtherRun other = node_.dht().directory().peers().other_run();
    if (std::exchange(asked, other.claims) == other.claims) {
      continue;
    }
    // Read before the other's, so that at least one of two runs that began together gives way.
    const uint64_t own_age = is_client_ ? 0 : age_ms();
    const auto age = co_await node_.rpc().ask<wire::Age>({other.info.address}, kAskAge, wire::Empty(), kAnswerTime);
    if (age && transport::Incarnation{age->incarnation()} == other.info.incarnation && age->milliseconds() >= own_age) {
      on_older_run_(other.info.address);
      co_return;
    }
  }
}

}  // namespace mosaic::app
