#include "tools/load/progress.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <stdexcept>
#include <utility>

namespace mosaic::tools::load {
namespace {

namespace fs = std::filesystem;

constexpr int kLowestPriority = 19;

std::atomic<bool> stop_signal_came = false;

bool can_be_replaced(const fs::path& path) {
  const fs::file_status status = fs::symlink_status(path);
  return !path.empty() && (!fs::exists(status) || fs::is_regular_file(status));
}

}  // namespace

void write_file(const fs::path& path, const std::string& bytes) {
  const fs::path written = can_be_replaced(path) ? fs::path(path.string() + ".new") : path;
  if (!(std::ofstream(written, std::ios::binary) << bytes << std::flush)) {
    throw std::runtime_error("cannot write " + path.string());
  }
  if (written != path) {
    fs::rename(written, path);
  }
}

void catch_stop_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { stop_signal_came = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
  sigaction(SIGINT, &action, nullptr);
}

bool asked_to_stop() { return stop_signal_came; }

Progress::Progress(fs::path file) : file_(std::move(file)) {
  if (can_be_replaced(file_)) {
    saver_ = std::jthread([this](const std::stop_token& stop) { keep_saving(stop); });
  }
}

void Progress::update(unsigned thread, Report report) {
  const std::lock_guard lock(mutex_);
  unsaved_[thread] = std::move(report);
  updated_.notify_one();
}

void Progress::keep_saving(const std::stop_token& stop) {
  // Linux applies this to the calling thread alone.
  setpriority(PRIO_PROCESS, 0, kLowestPriority);
  std::map<unsigned, Report> latest;
  for (std::unique_lock lock(mutex_); updated_.wait(lock, stop, [&] { return !unsaved_.empty(); }); lock.lock()) {
    std::map<unsigned, Report> news = std::exchange(unsaved_, {});
    lock.unlock();
    news.merge(latest);
    latest = std::move(news);
    Report all;
    for (const auto& [thread, report] : latest) {
      all.merge(report);
    }
    try {
      write_file(file_, all.text());
    } catch (const std::exception& error) {
      fmt::print(stderr, "mosaic: the report so far is not saved: {}\n", error.what());
    }
  }
}

}  // namespace mosaic::tools::load
