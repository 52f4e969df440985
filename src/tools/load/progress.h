// Keeps a run's report in a file while it goes on, so that a generator that is killed leaves nearly all of it.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "tools/load/report.h"

namespace mosaic::tools::load {

// A reader finds the old bytes or the new, unless the path is a device or a link. Throws std::runtime_error.
void write_file(const std::filesystem::path& path, const std::string& bytes);

// From now on, the first SIGTERM or SIGINT only makes `asked_to_stop` true.
void catch_stop_signals();
bool asked_to_stop();

// Thread-safe. It writes on a thread of the lowest priority, since the peers may share our cores.
class Progress {
 public:
  // Saves nothing if `file` is empty, a device or a link.
  explicit Progress(std::filesystem::path file);

  // Takes all that one thread has seen so far.
  void update(unsigned thread, Report report);

 private:
  void keep_saving(const std::stop_token& stop);

  const std::filesystem::path file_;
  std::mutex mutex_;
  std::condition_variable_any updated_;
  std::map<unsigned, Report> unsaved_;
  std::jthread saver_;
};

}  // namespace mosaic::tools::load
