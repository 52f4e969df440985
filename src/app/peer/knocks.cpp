#include "app/peer/knocks.h"

#include "app/peer/addresses.h"
#include "runtime/real/udp_socket.h"

namespace mosaic::app {

namespace {

constexpr transport::Method kAskForKnock{1, transport::Priority::control};
constexpr transport::Method kKnock{2, transport::Priority::control};

constexpr Duration kKnockTime = 1500ms;
// On a path that is too slow for the knock, the report of its failure comes too late to count.
constexpr Duration kReportTime = 2 * kKnockTime;
constexpr Duration kTimeToTryAllWays = 6s;
// Shorter than the time between a peer's checks, since its answer to one knock would let in the next from that port.
constexpr Duration kPortLife = 10s;
// Each side port calls as a run of its own, and the desk would remember them all.
constexpr Duration kDeskLife = 1h;

enum class Answer : uint8_t { none, by_the_run, by_another };

Task<Answer> knock(transport::Rpc* rpc, transport::Contact door) {
  const auto reply = co_await rpc->call(door, kKnock, {}, {.timeout = kKnockTime});
  co_return !reply ? Answer::none : reply->from == door.incarnation ? Answer::by_the_run : Answer::by_another;
}

}  // namespace

Task<std::set<Address>> silent_at_first_try(Clock* clock, transport::Rpc* rpc, transport::Method method,
                                            std::vector<Address> peers) {
  std::map<Address, transport::Rpc::Call> calls;
  for (const Address peer : peers) {
    calls[peer] =
        rpc->start({peer}, method, {}, {.timeout = kReportTime, .resend = false}, [](const auto& /*reply*/) {});
  }
  co_await Sleep(*clock, kKnockTime);
  std::erase_if(peers, [&](Address peer) { return calls[peer].was_heard(); });
  co_return std::set(peers.begin(), peers.end());
}

// Makes and takes the calls of knocks at one door. Their answers go to wherever they came from.
struct Knocks::Desk {
  Desk(const Knocks& knocks, Door& door)
      : runtime(on_network(knocks.runtime_, door.for_knocks())), rpc(runtime, knocks.secret_, Address()) {}

  Runtime runtime;
  transport::Rpc rpc;
  TaskScope tasks;
};

struct Knocks::SidePort {
  SidePort(const Knocks& knocks, Dialer::Ipv6Lookup ipv6_host_of)
      : socket(knocks.runtime_.clock, knocks.io_, {kAnyHost, 0}),
        dialer(ipv6_host_of
                   ? std::make_unique<Dialer>(knocks.runtime_.clock, knocks.io_, socket, std::move(ipv6_host_of))
                   : nullptr),
        door(dialer ? static_cast<Network&>(*dialer) : socket, knocks.versions_),
        desk(knocks, door) {}

  real::UdpSocket socket;
  std::unique_ptr<Dialer> dialer;
  Door door;
  Desk desk;
};

Knocks::Knocks(Runtime& runtime, boost::asio::io_context& io, Door& door, const transport::NetworkSecret& secret,
               transport::Versions& versions)
    : runtime_(runtime), io_(io), door_(door), secret_(secret), versions_(versions) {
  tasks_.spawn(keep_desk());
}

Knocks::~Knocks() = default;

Task<> Knocks::keep_desk() {
  for (;;) {
    desk_ = std::make_unique<Desk>(*this, door_);
    desk_->rpc.serve(kKnock, [](const transport::Request& request) { request.reply({}); });
    desk_->rpc.answer<wire::KnockRequest>(kAskForKnock, desk_->tasks, std::bind_front(&Knocks::knock_for, this));
    co_await Sleep(runtime_.clock, kDeskLife, kSlackOfChores);
    desk_.reset();
  }
}

std::shared_ptr<Knocks::SidePort> Knocks::open_port(Dialer::Ipv6Lookup ipv6_host_of) const {
  try {
    return std::make_shared<SidePort>(*this, std::move(ipv6_host_of));
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

std::shared_ptr<Knocks::SidePort> Knocks::fresh_port() {
  if (const Time now = runtime_.clock.now(); !side_port_ || now >= side_port_fresh_until_) {
    side_port_ = open_port();
    side_port_fresh_until_ = now + kPortLife;
  }
  return side_port_;
}

// From a side port too, since asking from the door's own would open it to the helper's whole host on some routers.
Task<std::optional<wire::KnockReport>> Knocks::ask(Address helper, Address address, bool look_elsewhere) {
  const std::shared_ptr<SidePort> port = fresh_port();
  if (!port) {
    co_return std::nullopt;
  }
  wire::KnockRequest request;
  request.set_address(address.packed());
  request.set_look_elsewhere(look_elsewhere);
  request.set_incarnation(static_cast<uint64_t>(desk_->rpc.self().incarnation));
  // In time for a silence to have its explanation.
  Timer doubt(runtime_.clock);
  doubt.set(runtime_.clock.now() + kKnockTime, [&] { versions_.ask(port->socket, helper); });
  const auto report = co_await port->desk.rpc.ask<wire::KnockReport>({helper}, kAskForKnock, request, kReportTime);
  co_return report.has_value() && report->knocked() ? report : std::nullopt;
}

Task<std::optional<Way>> Knocks::find_way(std::vector<Address> helpers, Dialer::Ipv6Lookup ipv6_host_of) {
  const std::shared_ptr<SidePort> port = open_port(std::move(ipv6_host_of));
  if (!port) {
    co_return std::nullopt;
  }
  const Promise<bool> answered(runtime_.clock);
  std::vector<transport::Rpc::Call> calls;
  for (const Address helper : helpers) {
    calls.push_back(port->desk.rpc.start({helper}, kKnock, {}, {.timeout = kTimeToTryAllWays},
                                         [&](const auto& reply) { answered.set(reply.has_value()); }));
  }
  co_return !helpers.empty() && co_await answered.future() ? std::optional(port->dialer->way()) : std::nullopt;
}

Task<std::set<Address>> Knocks::silent_on_new_flows(std::vector<Address> peers) {
  const std::shared_ptr<SidePort> port = open_port();
  if (!port) {
    co_return {};
  }
  co_return co_await silent_at_first_try(&runtime_.clock, &port->desk.rpc, kKnock, std::move(peers));
}

Task<wire::KnockReport> Knocks::knock_for(transport::Contact asker, wire::KnockRequest request) {
  wire::KnockReport report;
  const std::shared_ptr<SidePort> port = fresh_port();
  if (!port) {
    co_return report;
  }
  const Address named = Address::unpack(request.address());
  const Address seen{asker.address.host, named.port};
  const transport::Incarnation run{request.incarnation()};
  report.set_knocked(true);
  report.set_seen_host(seen.host);
  if (named.host == kAnyHost) {
    co_return report;
  }
  std::vector<Task<Answer>> knocks;
  knocks.push_back(knock(&port->desk.rpc, {named, run}));
  if (request.look_elsewhere() && seen != named) {
    knocks.push_back(knock(&port->desk.rpc, {seen, run}));
  }
  const std::vector<Answer> answers = co_await when_all(runtime_.clock, std::move(knocks));
  report.set_reached(answers.front() == Answer::by_the_run);
  report.set_other_host(!report.reached() && answers.back() == Answer::by_the_run ? seen.host : kAnyHost);
  report.set_is_taken(answers.back() == Answer::by_another);
  co_return report;
}

}  // namespace mosaic::app
