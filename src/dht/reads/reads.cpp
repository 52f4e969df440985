#include "dht/reads/reads.h"

#include <algorithm>
#include <utility>

#include "dht/directory/directory.h"
#include "dht/reads/read_run.h"
#include "dht/routing_methods.h"
#include "runtime/check.h"

namespace mosaic::dht {
namespace {

constexpr Duration kHolderTimeout = 1500ms;
constexpr size_t kMaxProbes = 64;

Task<HolderAnswer> ask_holder(ReadContext* context, PeerInfo holder, std::string request, Time deadline) {
  const Duration timeout = std::min(kHolderTimeout, deadline - context->clock.now());
  const auto reply = co_await context->rpc.call(holder.contact(), kReadMethod, std::move(request), {timeout});
  HolderAnswer result{holder, std::nullopt};
  if (reply) {
    context->admission.observe(reply->queue_delay);
    const ReplyReader::Item item = ReplyReader(reply->body).next();
    if (item.verdict == Verdict::answered) {
      result.answer = item.bytes;
    } else {
      context->directory.absorb(item.bytes);
    }
  }
  co_return result;
}

}  // namespace

struct Reads::Parts : ReadContext {
  using ReadContext::ReadContext;

  // The reply to an empty read waits in this peer's socket as long as new searches wait in theirs.
  void probe_own_queue() {
    std::vector<PeerInfo> others = directory.random_peers(2);
    std::erase(others, directory.self());
    if (!others.empty() && probes.size() < kMaxProbes) {
      probes.spawn(probe(others.front()));
    }
  }

  Task<> probe(PeerInfo peer) {
    if (co_await rpc.call(peer.contact(), kReadMethod, {}, {.resend = false})) {
      admission.observe(rpc.queue_delay());
    }
  }

  TaskScope probes;
};

Reads::Reads(Runtime& runtime, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas)
    : parts_(std::make_unique<Parts>(runtime, rpc, directory, replicas)) {}
Reads::~Reads() = default;

void Reads::serve(ServiceId id, ReadService service) { parts_->server.serve(id, std::move(service)); }
const ReadCounters& Reads::counters() const { return parts_->counters; }

Ticket Reads::admit() {
  Ticket ticket = parts_->admission.admit_search(parts_->directory.peer_count());
  ++(ticket ? parts_->counters.searches_admitted : parts_->counters.searches_refused);
  if (parts_->admission.take_turn_to_probe()) {
    parts_->probe_own_queue();
  }
  return ticket;
}

Task<Ticket> Reads::admit_write(Time deadline) {
  Ticket ticket = co_await parts_->admission.admit_write(deadline);
  parts_->counters.writes_refused += ticket ? 0 : 1;
  co_return ticket;
}

Ticket Reads::admit_removal() { return parts_->admission.admit_removal(); }

void Reads::limit_upload(uint64_t bytes_per_second) { parts_->admission.limit_upload(bytes_per_second); }

void Reads::note_wait(Duration waited) { parts_->admission.observe(waited); }

void Reads::set_congestion(Duration delay) { parts_->admission.set_congestion(delay); }

Task<std::optional<std::string>> Reads::read(ServiceId service, Key key, std::string question, Time deadline) {
  std::optional<std::string> result;
  ReadSession session(*this, deadline,
                      [&result](uint64_t /*tag*/, std::optional<std::string_view> answer) { result = answer; });
  session.add(service, key, question, 0);
  co_await session.finish();
  co_return result;
}

Task<std::vector<HolderAnswer>> Reads::read_all(ServiceId service, Key key, std::string question, Time deadline) {
  check(question.size() <= kMaxQuestionBytes, "a question fits its limit");
  Directory& directory = parts_->directory;
  std::string request;
  pack_question(request, {service, {key, question}});
  std::vector<HolderAnswer> answers;
  while (parts_->clock.now() < deadline) {
    const std::optional<Route> route = directory.route(key);
    if (!route) {
      co_await directory.refresh(key, deadline);
      continue;
    }
    std::vector<Task<HolderAnswer>> asking;
    asking.reserve(route->holders.size());
    for (const PeerInfo& holder : route->holders) {
      asking.push_back(ask_holder(parts_.get(), holder, request, deadline));
    }
    answers = co_await when_all(parts_->clock, std::move(asking));
    if (std::ranges::none_of(answers, [](const HolderAnswer& one) { return one.answer.has_value(); })) {
      co_await directory.refresh(key, deadline);
    }
    if (directory.routes().find(key)->epoch == route->epoch) {
      break;
    }
  }
  co_return answers;
}

ReadSession::ReadSession(Reads& reads, Time deadline, AnswerHandler on_answer)
    : run_(std::make_shared<ReadRun>(*reads.parts_, deadline, std::move(on_answer))) {}
ReadSession::~ReadSession() = default;

void ReadSession::add(ServiceId service, Key key, std::string_view question, uint64_t tag) {
  run_->add(service, key, question, tag);
}

void ReadSession::when_nearly_done(std::function<void()> callback) { run_->when_nearly_done(std::move(callback)); }

Future<> ReadSession::finish() { return run_->finish(); }

}  // namespace mosaic::dht
