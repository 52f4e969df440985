#include "search/records/repair_questions.h"

#include <algorithm>

#include "dht/directory/directory.h"
#include "search/records/repair_jobs.h"

namespace mosaic::search {

namespace {

constexpr Duration kGatheringTime = 10ms;
constexpr Duration kAskTime = 5s;
constexpr size_t kFullRequestBytes = size_t{48} * 1024;
constexpr size_t kBytesAtOnce = size_t{256} * 1024;

// Its reply is long, and the same for every asker.
bool has_one_reply(const wire::RepairRequest& request) {
  return request.step() == static_cast<uint32_t>(RepairStep::feeders);
}

}  // namespace

Task<> RepairQuestions::put(wire::RepairRequest request, std::vector<dht::Key> keys, OnDone on_done) {
  const auto step = static_cast<RepairStep>(request.step());
  const dht::Key first{request.first()};
  const dht::RouteRow* route = dht_.directory().routes().find(first);
  request.set_epoch(route != nullptr ? route->epoch : 0);
  const Promise<> ended(clock_);
  Question question{std::move(request), dht_.directory().describe_route(first), std::move(keys), std::move(on_done),
                    ended};
  if (asks_only_itself(step)) {
    co_return co_await put_together(std::vector(1, question));
  }
  const auto [waiting, is_new] = waiting_.try_emplace(step);
  waiting->second.push_back(std::move(question));
  if (is_new) {
    tasks_.spawn(put_waiting(step));
  }
  co_await ended.future();
}

Task<> RepairQuestions::put_waiting(RepairStep step) {
  for (std::vector<Question>& waiting = waiting_.at(step); !waiting.empty();) {
    co_await Sleep(clock_, kGatheringTime);
    // If not all fit a request, they take turns.
    std::ranges::rotate(waiting, waiting.begin() + static_cast<ptrdiff_t>(++rounds_ % waiting.size()));
    co_await put_together(std::exchange(waiting, {}));
  }
  waiting_.erase(step);
}

Task<> RepairQuestions::put_together(std::vector<Question> questions) {
  Shares shares;
  for (const Question& question : questions) {
    for (size_t i = 0; i < question.keys.size(); ++i) {
      shares[question.keys[i]].push_back({&question, i});
    }
  }
  std::set<dht::PeerId> have_routes;
  const auto needs_routes = [&](dht::Key key) {
    const std::optional<dht::Route> route = dht_.directory().route(key);
    return questions.size() == 1 || !route || route->holders.empty() ||
           have_routes.insert(route->holders.front().id).second;
  };
  for (auto next = shares.begin(); next != shares.end();) {
    dht::Batch batch;
    for (; next != shares.end() && batch.bytes().size() < kBytesAtOnce; ++next) {
      batch.add({next->first, kRepairRequestName, {}, joint_request(next->second, needs_routes(next->first))});
    }
    const dht::WriteResult result = co_await dht_.write(
        std::move(batch),
        {.deadline = clock_.now() + kAskTime, .background = true, .urgent = true, .confirms_refusals = true});
    for (const dht::Refusal& refusal : result.refusals) {
      if (const auto asked = shares.find(refusal.key); asked != shares.end()) {
        report(asked->second, refusal.reason);
      }
    }
  }
  for (const Question& question : questions) {
    question.ended.set();
  }
}

std::string RepairQuestions::joint_request(std::span<const Share> shares, bool has_routes) {
  wire::RepairRequest joint;
  size_t bytes = 0;
  for (const Share& share : shares) {
    wire::RepairRequest& part = bytes == 0 ? joint : *joint.add_more();
    part = share.question->request;
    part.set_route(has_routes ? share.question->route : "");
    bytes += part.ByteSizeLong();
    if (bytes >= kFullRequestBytes || has_one_reply(part)) {
      break;
    }
  }
  return joint.SerializeAsString();
}

void RepairQuestions::report(std::span<const Share> shares, const std::string& joint_reply) {
  wire::RepairReply joint;
  if (!joint.ParseFromString(joint_reply)) {
    return;
  }
  const bool is_for_all = has_one_reply(shares.front().question->request);
  for (int i = 0; i < std::ssize(shares) && (is_for_all || i <= joint.more_size()); ++i) {
    if (const wire::RepairReply& reply = is_for_all || i == 0 ? joint : joint.more(i - 1); reply.done()) {
      shares[i].question->on_done(shares[i].index, reply);
    }
  }
}

}  // namespace mosaic::search
