// One command over many files: in parallel, past bad files, and reported in order.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "app/client/input_files.h"
#include "app/client/workers.h"

namespace mosaic::app::client {

inline bool is_ignored(const InputFile& file, const Rejected& rejected) {
  return file.optional && rejected.code == "unsupported_type";
}

// Each file's result is an object with its "file" and a "status". A file that was rejected has the status "failed", or
// "ignored" if it was optional and is no image, with an "error" and a "message". One that failed in part also has
// "keeps", and is described like a good one.
class Batch {
 public:
  // Returns the file's result, without "file", or null if that is for later. It runs on any thread.
  using Work = std::function<Json(BatchWorker&, size_t position)>;
  using Describe = std::function<std::string(const Json& result)>;

  // Unless JSON is wanted, prints what `describe` makes of each good result as it comes.
  Batch(const PeerOptions& options, Describe describe) : options_(options), describe_(std::move(describe)) {}

  // If `work` throws anything but Rejected, no more files are begun, and `finish` reports it.
  void run(std::span<const InputFile> files, unsigned jobs, const Work& work);
  // The same for work in several passes, which `steps` makes by the next two.
  void run(std::span<const InputFile> files, const std::function<void()>& steps);
  // A file that has its result keeps it.
  void run_pass(Workers& workers, std::span<const size_t> positions, const Work& work);
  void run_pass_over_rest(Workers& workers, const Work& work);
  void add(Json result);
  void add_rejection(const InputFile& file, const Rejected& rejected);

  // Further fields for the JSON, which belong to no file.
  Json& summary() { return summary_; }

  const std::vector<Json>& results() const { return results_; }
  size_t count(const std::string& status) const;
  // Prints the results as JSON, or how many had each status. Returns whether all were done and none failed.
  bool finish() const;

 private:
  void report(const Json& result);

  const PeerOptions& options_;
  Describe describe_;
  // These two are for the run that is under way.
  std::span<const InputFile> files_;
  std::vector<Json> results_of_files_;
  std::vector<Json> results_;
  std::map<std::string, size_t> counts_;
  Json summary_ = Json::object();
  std::exception_ptr stopped_by_;
};

}  // namespace mosaic::app::client
