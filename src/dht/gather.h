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

// Awaits `job` for each index below `count`, with at most `at_once` under way.
inline Task<> in_turns(Clock& clock, size_t count, size_t at_once, std::function<Task<>(size_t)> job) {
  const auto take_turns = [](size_t* next, size_t end, const std::function<Task<>(size_t)>* run) -> Task<bool> {
    while (*next < end) {
      co_await (*run)((*next)++);
    }
    co_return true;
  };
  size_t next = 0;
  std::vector<Task<bool>> workers;
  while (workers.size() < std::min(at_once, count)) {
    workers.push_back(take_turns(&next, count, &job));
  }
  co_await when_all(clock, std::move(workers));
}

}  // namespace mosaic::dht
