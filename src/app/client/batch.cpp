#include "app/client/batch.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "app/client/output.h"

namespace mosaic::app::client {
namespace {

// Each takes up to 100 MB.
constexpr unsigned kMostExtractors = 16;

Json rejection(const InputFile& file, const Rejected& rejected) {
  return {{"file", as_utf8(file.path.string())},
          {"status", is_ignored(file, rejected) ? "ignored" : "failed"},
          {"error", rejected.code},
          {"message", rejected.what()}};
}

Json result_of(const Batch::Work& work, BatchWorker& worker, const InputFile& file, size_t position) {
  try {
    Json outcome = work(worker, position);
    if (outcome.is_null()) {
      return outcome;
    }
    Json result{{"file", as_utf8(file.path.string())}};
    result.update(outcome);
    return result;
  } catch (const Rejected& rejected) {
    return rejection(file, rejected);
  } catch (const std::filesystem::filesystem_error& error) {
    return rejection(file, Rejected("not_found", error.code().message()));
  }
}

// Rewrites the terminal's last line.
void show_progress(const std::string& line) {
  if (isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "\r\033[K{}", line);
  }
}

}  // namespace

void Batch::run(std::span<const InputFile> files, unsigned jobs, const Work& work) {
  // One more than the cores, since an extractor also waits for its file.
  ExtractorPool extractors(std::min(std::thread::hardware_concurrency() + 1, kMostExtractors));
  std::vector<Json> results(files.size());
  std::vector<size_t> positions(files.size());
  std::iota(positions.begin(), positions.end(), 0);
  while (!positions.empty() && !stopped_by_) {
    run_pass(positions, jobs, extractors, results,
             [&](BatchWorker& worker, size_t position) { return result_of(work, worker, files[position], position); });
    std::erase_if(positions, [&](size_t position) { return !results[position].is_null(); });
  }
  for (Json& result : results) {
    if (!result.is_null()) {
      results_.push_back(std::move(result));
    }
  }
}

void Batch::run_pass(std::span<const size_t> positions, unsigned jobs, ExtractorPool& extractors,
                     std::span<Json> results, const Work& work) {
  const auto began = SteadyClock::now();
  std::atomic<size_t> next = 0;
  PeerClient::Progress progress = began;
  std::mutex mutex;
  std::set<size_t> waiting;
  size_t reported = 0;

  const auto report_in_order = [&](size_t turn, Json result) {
    const std::lock_guard lock(mutex);
    progress = SteadyClock::now();
    results[positions[turn]] = std::move(result);
    waiting.insert(turn);
    show_progress("");
    for (; waiting.erase(reported) > 0; ++reported) {
      report(results[positions[reported]]);
    }
    const size_t done = reported + waiting.size();
    const double seconds_each = std::chrono::duration<double>(SteadyClock::now() - began).count() / done;
    show_progress(fmt::format("{} of {}, about {:.0f} s to go", done, positions.size(),
                              seconds_each * (positions.size() - done)));
  };
  const auto take_files = [&] {
    try {
      BatchWorker worker{.peer = PeerClient(options_, &progress), .extractors = extractors};
      for (size_t turn = next++; turn < positions.size(); turn = next++) {
        report_in_order(turn, work(worker, positions[turn]));
      }
    } catch (const std::exception&) {
      next = positions.size();
      const std::lock_guard lock(mutex);
      stopped_by_ = std::current_exception();
    }
  };

  std::vector<std::jthread> threads;
  while (threads.size() < std::min<size_t>(jobs, positions.size())) {
    threads.emplace_back(take_files);
  }
  threads.clear();
  show_progress("");
  for (const size_t turn : waiting) {
    report(results[positions[turn]]);
  }
}

void Batch::report(const Json& result) {
  if (result.is_null()) {
    return;
  }
  if (result.contains("error")) {
    fmt::print(stderr, "{}: {}: {}\n", shown(result["status"]), shown(result["file"]), shown(result["message"]));
  }
  if (!options_.json && (!result.contains("error") || result.contains("keeps"))) {
    fmt::print("{}", describe_(result));
    std::fflush(stdout);
  }
  ++counts_[result["status"]];
}

void Batch::add(Json result) {
  report(result);
  results_.push_back(std::move(result));
}

void Batch::add_rejection(const InputFile& file, const Rejected& rejected) { add(rejection(file, rejected)); }

size_t Batch::count(const std::string& status) const { return counts_.contains(status) ? counts_.at(status) : 0; }

bool Batch::finish() const {
  Json report{{"files", results_}, {"counts", counts_}};
  try {
    if (stopped_by_) {
      std::rethrow_exception(stopped_by_);
    }
    if (results_.size() == count("ignored")) {
      throw std::runtime_error("there is no picture or file of descriptors there");
    }
  } catch (const std::exception& error) {
    report.update(describe_error(error));
  }
  if (options_.json) {
    print_json(report);
  } else if (results_.size() > 1) {
    std::string line;
    for (const auto& [status, count] : counts_) {
      line += fmt::format("{}{} {}", line.empty() ? "" : ", ", count, status);
    }
    fmt::print("{}\n", line);
  }
  if (report.contains("error")) {
    fmt::print(stderr, "mosaic: {}\n", report["message"].get<std::string>());
  }
  return count("failed") == 0 && !report.contains("error");
}

}  // namespace mosaic::app::client
