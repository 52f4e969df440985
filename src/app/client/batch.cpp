#include "app/client/batch.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "app/client/output.h"

namespace mosaic::app::client {
namespace {

// Each takes up to 100 MB.
constexpr unsigned kMostExtractors = 16;

Json rejection(const InputFile& file, const Rejected& rejected) {
  return {{"file", as_utf8(file.path.string())},
          {"status", file.optional && rejected.code == "unsupported_type" ? "ignored" : "failed"},
          {"error", rejected.code},
          {"message", rejected.what()}};
}

Json result_of(const Batch::Work& work, BatchWorker& worker, const InputFile& file, size_t position) {
  try {
    Json result{{"file", as_utf8(file.path.string())}};
    result.update(work(worker, position));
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
  const auto began = SteadyClock::now();
  std::atomic<size_t> next = 0;
  // One more than the cores, since an extractor also waits for its file.
  ExtractorPool extractors(std::min(std::thread::hardware_concurrency() + 1, kMostExtractors));
  PeerClient::Progress progress = began;
  std::mutex mutex;
  std::map<size_t, Json> waiting;
  size_t reported = 0;

  const auto report_in_order = [&](size_t position, Json result) {
    const std::lock_guard lock(mutex);
    progress = SteadyClock::now();
    waiting[position] = std::move(result);
    show_progress("");
    for (; waiting.contains(reported); ++reported) {
      add(std::move(waiting.extract(reported).mapped()));
    }
    const size_t done = reported + waiting.size();
    const double seconds_each = std::chrono::duration<double>(SteadyClock::now() - began).count() / done;
    show_progress(
        fmt::format("{} of {}, about {:.0f} s to go", done, files.size(), seconds_each * (files.size() - done)));
  };
  const auto take_files = [&] {
    try {
      BatchWorker worker{.peer = PeerClient(options_, &progress), .extractors = extractors};
      for (size_t position = next++; position < files.size(); position = next++) {
        report_in_order(position, result_of(work, worker, files[position], position));
      }
    } catch (const std::exception&) {
      next = files.size();
      const std::lock_guard lock(mutex);
      stopped_by_ = std::current_exception();
    }
  };

  std::vector<std::jthread> threads;
  while (threads.size() < std::min<size_t>(jobs, files.size())) {
    threads.emplace_back(take_files);
  }
  threads.clear();
  show_progress("");
  for (auto& [position, result] : waiting) {
    add(std::move(result));
  }
}

void Batch::add(Json result) {
  if (result.contains("error")) {
    fmt::print(stderr, "{}: {}: {}\n", shown(result["status"]), shown(result["file"]), shown(result["message"]));
  } else if (!options_.json) {
    fmt::print("{}", describe_(result));
    std::fflush(stdout);
  }
  ++counts_[result["status"]];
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
