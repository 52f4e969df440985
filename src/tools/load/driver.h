// One thread's requests to the network: sent to any peer that lives, timed, counted and held to the interface.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <random>
#include <string>

#include "app/client/http_loop.h"
#include "tools/load/corpus.h"
#include "tools/load/ledger.h"
#include "tools/load/report.h"
#include "tools/load/search_answer.h"
#include "tools/load/targets.h"

namespace mosaic::tools::load {

using Instant = app::SteadyClock::time_point;
using Seconds = std::chrono::duration<double>;

inline Instant after(Instant from, double seconds) {
  return from + std::chrono::duration_cast<app::SteadyClock::duration>(Seconds(seconds));
}

struct DriverOptions {
  unsigned threads = 2;
  // This process is shard `shard` of `shards`. All must have the same number of threads.
  unsigned shard = 0;
  unsigned shards = 1;
  size_t results_per_search = 10;
  // Added to every search's query string.
  std::string search_parameters;
  double timeout_s = 30;
};

// What the threads of a load share.
struct LoadContext {
  const Corpus& corpus;
  Targets& targets;
  const DriverOptions& options;
  // Requests due earlier are checked, but not counted.
  Instant start;
};

// Waits count from `due`, the time at which a request should have been sent.
class Driver {
 public:
  Driver(const LoadContext& context, unsigned thread);

  // Its place among the threads of all shards.
  uint64_t worker() const { return worker_; }
  uint64_t workers() const { return uint64_t{context_.options.shards} * context_.options.threads; }
  const LoadContext& context() const { return context_; }
  const Corpus& corpus() const { return context_.corpus; }
  app::HttpLoop& http() { return http_; }
  Report& report() { return report_; }

  // Nothing unless a well-formed answer came. It is counted under `kind`.
  Task<std::optional<SearchAnswer>> search(vision::Features query, Instant due, std::string kind = "search");
  Task<WriteOutcome> publish(uint64_t number, vision::Features image, search::ImageId id, Instant due);
  Task<WriteOutcome> remove(search::ImageId id, bool surely_listed, Instant due);
  // The fewest copies of any of the image's postings: zero if there is no such image, and nothing without an answer.
  Task<std::optional<uint64_t>> audit(search::ImageId id);

  Tally& tally(Instant due);
  void score_copy(Edit edit, uint64_t original, const SearchAnswer& answer, Instant due);
  void score_unrelated(const SearchAnswer& answer, Instant due);
  // Promise 2. A partial answer may lack the image.
  void expect_on_top(uint64_t number, search::ImageId id, const char* query, const SearchAnswer& answer);
  void wrong(const std::string& problem);

 private:
  Task<app::ClientResponse> send(std::string kind, app::ClientRequest request, Instant due);
  WriteOutcome finish_write(const std::string& kind, const app::ClientResponse& response, Instant due);

  LoadContext context_;
  uint64_t worker_;
  std::mt19937_64 peer_choice_;
  Report report_;
  Tally before_start_;
  app::HttpLoop http_;
};

// Runs `work` on each of the threads with a driver of its own, and measures the peers from the start to the end.
Report drive(const LoadContext& context, const std::function<void(Driver&, unsigned thread)>& work);

}  // namespace mosaic::tools::load
