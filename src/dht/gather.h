#pragma once

#include <functional>
#include <string>
#include <vector>

#include "dht/context.h"

namespace mosaic::dht {

// Asks all the contacts at once, and returns the answers that arrive before `enough` is satisfied or time runs out.
// `enough` runs after each answer, which is then the last of those that it is given. Once another peer has answered,
// the rest get as long again and `grace` more, so that a long timeout costs nothing in a quick network.
template <typename Answer>
Task<std::vector<Answer>> gather(Context& context, std::vector<transport::Contact> contacts, transport::Method method,
                                 std::string question, Duration timeout,
                                 std::function<bool(const std::vector<Answer>&)> enough,
                                 std::optional<Duration> grace = std::nullopt) {
  const Time began = context.now();
  std::vector<Answer> answers;
  size_t waiting = contacts.size();
  const Promise<> finished(context.clock());
  Timer stragglers(context.clock());
  std::vector<transport::Rpc::Call> calls;
  calls.reserve(contacts.size());
  for (const transport::Contact& contact : contacts) {
    calls.push_back(
        context.rpc.start(contact, method, question, {.timeout = timeout}, [&](std::optional<transport::Reply> reply) {
          bool done = --waiting == 0;
          if (Answer answer; reply && answer.ParseFromString(reply->body)) {
            answers.push_back(std::move(answer));
            done |= enough(answers);
            if (grace && !stragglers.pending() && reply->from != context.self.incarnation) {
              stragglers.set(context.now() + (context.now() - began) + *grace, [finished] { finished.set(); });
            }
          }
          if (done) {
            finished.set();
          }
        }));
  }
  if (!contacts.empty()) {
    co_await finished.future();
  }
  co_return answers;
}

}  // namespace mosaic::dht
