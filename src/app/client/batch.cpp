#include "app/client/batch.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "app/client/output.h"

namespace mosaic::app::client {
namespace {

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

}  // namespace

void Batch::run(std::span<const InputFile> files, unsigned jobs, const Work& work) {
  Workers workers(options_, jobs);
  run(files, [&] { run_pass_over_rest(workers, work); });
}

void Batch::run(std::span<const InputFile> files, const std::function<void()>& steps) {
  files_ = files;
  results_of_files_.assign(files.size(), nullptr);
  try {
    steps();
  } catch (const std::exception&) {
    stopped_by_ = std::current_exception();
  }
  for (Json& result : results_of_files_) {
    if (!result.is_null()) {
      results_.push_back(std::move(result));
    }
  }
}

void Batch::run_pass_over_rest(Workers& workers, const Work& work) {
  std::vector<size_t> positions;
  for (size_t position = 0; position < files_.size(); ++position) {
    if (results_of_files_[position].is_null()) {
      positions.push_back(position);
    }
  }
  run_pass(workers, positions, work);
}

void Batch::run_pass(Workers& workers, std::span<const size_t> positions, const Work& work) {
  std::vector<Json> results(positions.size());
  std::set<size_t> waiting;
  size_t reported = 0;
  const auto take_turn = [&](BatchWorker& worker, size_t turn) {
    results[turn] = result_of(work, worker, files_[positions[turn]], positions[turn]);
  };
  const auto keep = [&](size_t turn) {
    if (Json& kept = results_of_files_[positions[turn]]; kept.is_null()) {
      report(kept = std::move(results[turn]));
    }
  };
  const auto report_in_order = [&](size_t turn) {
    for (waiting.insert(turn); waiting.erase(reported) > 0; ++reported) {
      keep(reported);
    }
  };
  try {
    workers.for_each(positions.size(), take_turn, report_in_order);
  } catch (const std::exception&) {
    std::ranges::for_each(waiting, keep);
    throw;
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
  report.update(summary_);
  try {
    if (stopped_by_) {
      std::rethrow_exception(stopped_by_);
    }
    if (results_.size() == count("ignored") && summary_.empty()) {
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
