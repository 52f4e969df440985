#include "dht/reads/reads.h"

#include <algorithm>
#include <utility>

#include "dht/directory/directory.h"
#include "dht/reads/read_proof.h"
#include "dht/reads/read_run.h"
#include "dht/routing_methods.h"
#include "runtime/check.h"

namespace mosaic::dht {
namespace {

constexpr Duration kHolderTimeout = 1500ms;

Task<HolderAnswer> ask_holder(ReadContext* context, PeerInfo holder, std::string request, Time deadline) {
  const Duration timeout = std::min(kHolderTimeout, deadline - context->clock.now());
  const auto reply = co_await context->rpc.call(holder.contact(), kReadMethod, std::move(request), {timeout});
  HolderAnswer result{holder, std::nullopt};
  if (reply) {
    const ReplyReader::Item item = ReplyReader(reply->body).next();
    if (item.verdict == Verdict::answered) {
      result.answer = item.bytes;
    } else {
      context->directory.absorb(item.bytes);
    }
  }
  co_return result;
}

// A holder that answers has a lease, so its route is current, however far behind gossip is.
Task<> learn_route_from(ReadContext* context, PeerInfo holder, Key key, Time deadline) {
  const Duration timeout = std::min(kHolderTimeout, deadline - context->clock.now());
  if (const auto reply =
          co_await context->rpc.call(holder.contact(), kFindRouteMethod, std::string(bytes_of(key)), {timeout})) {
    context->directory.absorb(reply->body);
  }
}

}  // namespace

Reads::Reads(Runtime& runtime, transport::Rpc& rpc, Directory& directory, ReplicaView& replicas)
    : context_(std::make_unique<ReadContext>(runtime, rpc, directory, replicas)) {}
Reads::~Reads() = default;

void Reads::serve(ServiceId id, ReadService service) { context_->server.serve(id, std::move(service)); }

void Reads::note_handover(Key key) { context_->handovers.add(key); }

void Reads::withhold(ServiceId id, std::function<bool(Key)> is_withheld) {
  context_->server.withhold(id, std::move(is_withheld));
}

Hearings& Reads::hearings() { return context_->hearings; }

const ReadCounters& Reads::counters() const { return context_->counters; }

Task<std::optional<std::string>> Reads::read(ServiceId service, Key key, std::string question, Time deadline,
                                             ReadProof* proof) {
  std::optional<std::string> result;
  ReadSession session(
      *this, deadline, [&result](uint64_t /*tag*/, std::optional<std::string_view> answer) { result = answer; }, proof);
  session.add(service, key, question, 0);
  co_await session.finish();
  co_return result;
}

Task<std::vector<HolderAnswer>> Reads::read_all(ServiceId service, Key key, std::string question, Time deadline) {
  check(question.size() <= kMaxQuestionBytes, "a question fits its limit");
  Directory& directory = context_->directory;
  std::string request;
  pack_question(request, {service, {key, question}});
  std::vector<HolderAnswer> answers;
  while (context_->clock.now() < deadline) {
    const std::optional<Route> route = directory.route(key);
    if (!route) {
      co_await directory.refresh(key, deadline);
      continue;
    }
    std::vector<Task<HolderAnswer>> asking;
    asking.reserve(route->holders.size());
    for (const PeerInfo& holder : route->holders) {
      asking.push_back(ask_holder(context_.get(), holder, request, deadline));
    }
    answers = co_await when_all(context_->clock, std::move(asking));
    const auto has_answered = [](const HolderAnswer& one) { return one.answer.has_value(); };
    if (const auto current = std::ranges::find_if(answers, has_answered); current == answers.end()) {
      co_await directory.refresh(key, deadline);
    } else if (!std::ranges::all_of(answers, has_answered) && context_->clock.now() < deadline) {
      co_await learn_route_from(context_.get(), current->holder, key, deadline);
    }
    if (directory.route(key).value_or(Route{}).epoch == route->epoch) {
      break;
    }
  }
  co_return answers;
}

ReadSession::ReadSession(Reads& reads, Time deadline, AnswerHandler on_answer, ReadProof* proof)
    : run_(std::make_shared<ReadRun>(*reads.context_, deadline, std::move(on_answer),
                                     proof != nullptr ? proof->run_ : nullptr)) {}
ReadSession::~ReadSession() = default;

void ReadSession::add(ServiceId service, Key key, std::string_view question, uint64_t tag) {
  run_->add(service, key, question, tag);
}

void ReadSession::renew_proof() { run_->renew_proof(); }

void ReadSession::when_nearly_done(std::function<void()> callback) { run_->when_nearly_done(std::move(callback)); }

void ReadSession::when_late(std::function<void()> callback) { run_->when_late(std::move(callback)); }

void ReadSession::time_with(Stopwatch stopwatch) { run_->time_with(std::move(stopwatch)); }

Future<> ReadSession::finish() { return run_->finish(); }

}  // namespace mosaic::dht
