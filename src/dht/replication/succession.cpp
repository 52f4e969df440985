#include "dht/replication/succession.h"

namespace mosaic::dht {
namespace {

constexpr size_t kMaxWaiting = 1024;

}  // namespace

Succession::Succession(Context& context) : context_(context) {
  context_.rpc.serve(method::kSuccessor, [this](transport::Request request) {
    wire::SuccessorRequest asked;
    if (!asked.ParseFromString(request.body)) {
      return;
    }
    Question question{Key{asked.key()}, PeerId{asked.silent()}, context_.now() + kLongestWait,
                      std::move(request.reply)};
    while (!waiting_.empty() && (waiting_.size() >= kMaxWaiting || waiting_.front().until < context_.now())) {
      waiting_.pop_front();
    }
    if (!answer(question)) {
      waiting_.push_back(std::move(question));
    }
  });
}

void Succession::epoch_changed() {
  std::erase_if(waiting_,
                [this](const Question& question) { return question.until < context_.now() || answer(question); });
}

bool Succession::answer(const Question& question) const {
  const std::optional<Route> route = context_.directory.route(question.key);
  if (!route || route->holders.empty() || route->holders.front().id == question.silent) {
    return false;
  }
  question.reply(context_.directory.describe_route(question.key));
  return true;
}

}  // namespace mosaic::dht
