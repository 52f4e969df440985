#include "runtime/simulated/memory_disk.h"

#include <algorithm>

namespace mosaic::simulated {
namespace {

// How long a file system takes to commit a removal by itself.
constexpr Duration kRemovalDelay = 5s;

class Mapping final : public MappedFile {
 public:
  Mapping(std::shared_ptr<const std::string> bytes, bool is_cached) : bytes_(std::move(bytes)), is_cached_(is_cached) {}
  std::string_view bytes() const override { return *bytes_; }
  void expect_scattered_reads() const override {}
  void expect_unchecked_reads() const override {}
  void read_ahead(std::string_view /*part*/) const override {}
  bool is_cached(const char* /*byte*/) const override { return is_cached_; }

 private:
  std::shared_ptr<const std::string> bytes_;
  bool is_cached_;
};

}  // namespace

class MemoryDisk::Appender final : public AppendFile {
 public:
  Appender(MemoryDisk& disk, std::string name, std::shared_ptr<File> file)
      : disk_(disk), name_(std::move(name)), file_(std::move(file)) {}

  bool append(std::string_view bytes) override {
    size_ += bytes.size();
    return disk_.append(*file_, bytes);
  }
  void append_soon(std::string bytes) override { std::ignore = append(bytes); }
  Future<bool> sync() override { return disk_.sync(name_, file_); }
  uint64_t size() const override { return size_; }

 private:
  MemoryDisk& disk_;
  std::string name_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
};

std::string& MemoryDisk::File::edit() {
  if (bytes.use_count() > 1) {
    bytes = std::make_shared<std::string>(*bytes);
  }
  return *bytes;
}

std::vector<std::string> MemoryDisk::list() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    names.push_back(name);
  }
  return names;
}

std::unique_ptr<AppendFile> MemoryDisk::create(const std::string& name) {
  if (frozen_ || free_bytes() == 0) {
    return std::make_unique<Appender>(*this, name, std::make_shared<File>(File{.write_failed = true}));
  }
  return std::make_unique<Appender>(*this, name, files_[name] = std::make_shared<File>());
}

std::shared_ptr<const MappedFile> MemoryDisk::map(const std::string& name) {
  const auto file = files_.find(name);
  if (file != files_.end() && is_unreadable_ && is_unreadable_(name)) {
    throw UnreadableFile("cannot read " + name);
  }
  return file == files_.end() ? nullptr : std::make_shared<Mapping>(file->second->bytes, is_cached_);
}

bool MemoryDisk::append(File& file, std::string_view bytes) {
  const std::string_view fitting = bytes.substr(0, frozen_ || file.write_failed ? 0 : free_bytes());
  file.edit().append(fitting);
  bytes_written_ += fitting.size();
  file.write_failed |= fitting.size() < bytes.size();
  return !file.write_failed;
}

Future<bool> MemoryDisk::enqueue(Time& lane_free_at, std::function<bool()> operation) {
  const Promise<bool> done(clock_);
  lane_free_at =
      std::max(lane_free_at, clock_.now() + drive_.serve(1) + random_.between(least_latency_, most_latency_));
  clock_.schedule(lane_free_at, [done, operation = std::move(operation)] { done.set(operation()); });
  ++syncs_;
  return done.future();
}

Future<bool> MemoryDisk::sync(const std::string& name, const std::shared_ptr<File>& file) {
  return enqueue(syncs_free_at_, [this, name, file, size = file->bytes->size()] {
    if (file->write_failed) {
      return false;
    }
    file->sync_failed |= failing_;
    if (!file->sync_failed) {
      file->synced = size;
    }
    if (const auto named = files_.find(name); !failing_ && named != files_.end() && named->second == file) {
      durable_[name] = file;
    }
    return !failing_;
  });
}

Future<bool> MemoryDisk::replace(const std::string& name, std::string contents) {
  if (!frozen_) {
    replacements_.push_back({.name = name, .contents = std::move(contents)});
  }
  return enqueue(replacements_free_at_, [this] { return install_next_replacement(); });
}

bool MemoryDisk::install_next_replacement() {
  Replacement replacement = std::move(replacements_.front());
  replacements_.pop_front();
  const size_t size = replacement.contents.size();
  if (failing_ || size > free_bytes()) {
    return false;
  }
  bytes_written_ += size;
  durable_[replacement.name] = files_[replacement.name] = std::make_shared<File>(
      File{.bytes = std::make_shared<std::string>(std::move(replacement.contents)), .synced = size});
  return true;
}

void MemoryDisk::remove(const std::string& name) {
  if (frozen_ || files_.erase(name) == 0) {
    return;
  }
  clock_.schedule(clock_.now() + kRemovalDelay, [this, name] {
    if (!files_.contains(name)) {
      durable_.erase(name);
    }
  });
}

uint64_t MemoryDisk::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [name, file] : files_) {
    used += file->bytes->size();
  }
  return used;
}

uint64_t MemoryDisk::free_bytes() { return capacity_ - std::min(capacity_, used_bytes()); }

void MemoryDisk::set_latency(Duration least, Duration most) {
  least_latency_ = least;
  most_latency_ = most;
}

MemoryDisk::Snapshot MemoryDisk::snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) {
    snapshot[name] = file->bytes;
  }
  return snapshot;
}

void MemoryDisk::restore(const Snapshot& snapshot) {
  files_.clear();
  for (const auto& [name, bytes] : snapshot) {
    files_[name] =
        std::make_shared<File>(File{.bytes = std::make_shared<std::string>(*bytes), .synced = bytes->size()});
  }
  durable_ = files_;
}

void MemoryDisk::damage(const std::string& name, uint64_t offset) {
  char& byte = files_.at(name)->edit().at(offset);
  byte = static_cast<char>(byte ^ (1 + random_.below(255)));
}

std::optional<std::string> MemoryDisk::damage_any() {
  std::vector<std::string> names = list();
  std::erase_if(names, [this](const std::string& name) { return files_[name]->bytes->empty(); });
  if (names.empty()) {
    return std::nullopt;
  }
  const std::string& name = names[random_.below(names.size())];
  damage(name, random_.below(files_[name]->bytes->size()));
  return name;
}

// Of the unsynced bytes, keeps none, a prefix, or a prefix with a hole of zeros.
void MemoryDisk::tear(File& file) {
  const size_t unsynced = file.bytes->size() - file.synced;
  if (unsynced == 0) {
    return;
  }
  const size_t kept = random_.chance(0.4) ? 0 : random_.below(unsynced + 1);
  files_torn_ += kept < unsynced ? 1 : 0;
  std::string& bytes = file.edit();
  bytes.resize(file.synced + kept);
  if (kept > 0 && random_.chance(0.3)) {
    const size_t start = random_.below(kept);
    const size_t length = 1 + random_.below(kept - start);
    bytes.replace(file.synced + start, length, length, '\0');
  }
}

void MemoryDisk::end_process(bool power_lost) {
  while (!replacements_.empty() && random_.chance(0.5)) {
    install_next_replacement();
  }
  replacements_.clear();
  if (power_lost) {
    std::erase_if(files_, [this](const auto& file) { return !durable_.contains(file.first) && random_.chance(0.5); });
    for (const auto& [name, file] : durable_) {
      if (random_.chance(0.5)) {
        files_[name] = file;
      }
    }
  }
  for (const auto& [name, file] : files_) {
    if (power_lost || file->sync_failed) {
      tear(*file);
    }
    file->synced = file->bytes->size();
    file->sync_failed = false;
  }
  durable_ = files_;
  syncs_free_at_ = replacements_free_at_ = {};
}

}  // namespace mosaic::simulated
