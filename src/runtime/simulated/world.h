// Many peers in one thread, with every choice drawn from one seed.
//
//   simulated::World world(1);
//   simulated::Host& host = world.add_host();
//   std::optional<Peer> peer(std::in_place, host.runtime());
//   EXPECT_TRUE(world.run(peer->save("x")));
//   host.power_cut([&] { peer.reset(); });
//   peer.emplace(host.runtime());
//
// Declare the world before anything that is built on it.
#pragma once

#include <deque>
#include <type_traits>

#include "runtime/check.h"
#include "runtime/simulated/host.h"
#include "runtime/simulated/timeline.h"

namespace mosaic::simulated {

class World {
 public:
  static constexpr Duration kDefaultLimit = 10min;

  explicit World(uint64_t seed) : random_(seed), fabric_(timeline_, random_()) {}

  Machine& add_machine() { return machines_.emplace_back(timeline_); }
  Host& add_host(Machine& machine);
  // On a machine of its own.
  Host& add_host() { return add_host(add_machine()); }
  Host& host(size_t index) { return hosts_.at(index); }
  size_t host_count() const { return hosts_.size(); }
  // One that no host has had.
  Address new_address();

  Fabric& fabric() { return fabric_; }
  // True time and randomness, for the test itself. No fault touches them.
  Timeline& clock() { return timeline_; }
  SeededRandom& random() { return random_; }
  Time now() const { return timeline_.now(); }

  // Whether to print the hosts' log lines, and `note`s, with their simulated times.
  void set_verbose(bool verbose) { verbose_ = verbose; }
  // Runs whenever a host logs a line, which is when something of note has just happened.
  void on_log(std::function<void()> observer) { log_observer_ = std::move(observer); }
  void note(std::string_view source, std::string_view line) const;

  void run_for(Duration length);
  // Tests `done` after every event. False if `limit` passed first.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit = kDefaultLimit);

  // Runs until a Task or a Future has its result, and stops the program if `limit` passes first.
  template <typename Awaitable>
  auto run(Awaitable awaitable, Duration limit = kDefaultLimit) {
    task_detail::Result<decltype(awaitable.await_resume())> result;
    bool done = false;
    TaskScope scope;
    scope.spawn(store(&awaitable, &result, &done));
    check(run_until([&] { return done; }, limit), "the awaited work finishes within its simulated time limit");
    return result.take();
  }

 private:
  template <typename Awaitable, typename T>
  static Task<> store(Awaitable* awaitable, task_detail::Result<T>* result, bool* done) {
    if constexpr (std::is_void_v<T>) {
      co_await *awaitable;
    } else {
      result->return_value(co_await *awaitable);
    }
    *done = true;
  }

  Timeline timeline_;
  SeededRandom random_;
  Fabric fabric_;
  std::deque<Machine> machines_;
  std::deque<Host> hosts_;
  uint32_t addresses_used_ = 0;
  bool verbose_ = false;
  std::function<void()> log_observer_;
};

}  // namespace mosaic::simulated
