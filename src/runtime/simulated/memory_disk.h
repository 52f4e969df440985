#pragma once

#include <deque>
#include <map>

#include "runtime/disk.h"
#include "runtime/simulated/machine.h"
#include "runtime/simulated/seeded_random.h"

namespace mosaic::simulated {

// A data folder in memory that does everything wrong that `Disk` allows.
class MemoryDisk final : public Disk {
 public:
  // Files share their bytes with snapshots and mappings until they change, so a snapshot is cheap.
  using Snapshot = std::map<std::string, std::shared_ptr<const std::string>>;

  MemoryDisk(Clock& clock, Server& drive, uint64_t seed) : clock_(clock), drive_(drive), random_(seed) {}

  std::vector<std::string> list() override;
  std::unique_ptr<AppendFile> create(const std::string& name) override;
  std::shared_ptr<const MappedFile> map(const std::string& name) override;
  Future<bool> replace(const std::string& name, std::string contents) override;
  void remove(const std::string& name) override;
  uint64_t free_bytes() override;
  bool has_stalled() const override { return has_stalled_; }

  // A sync or a replacement takes a time between these, after its turn at the machine's drive.
  void set_latency(Duration least, Duration most);
  // Writes that would pass this size fail, appends after storing what fits.
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }
  // While set, syncs and replacements fail. Bytes whose sync failed can be lost even after a later sync succeeds.
  void set_failing(bool failing) { failing_ = failing; }
  // It only says so, and works as before.
  void set_stalled(bool has_stalled) { has_stalled_ = has_stalled; }
  // What the files that are mapped from now on say of their pages.
  void set_cached(bool is_cached) { is_cached_ = is_cached; }
  // `map` throws whenever this says so.
  void set_unreadable(std::function<bool(const std::string& name)> is_unreadable) {
    is_unreadable_ = std::move(is_unreadable);
  }

  Snapshot snapshot() const;
  // These two are for a host that is down.
  void restore(const Snapshot& snapshot);
  void wipe() { restore({}); }

  // Changes one byte. Mappings that exist already keep the old one.
  void damage(const std::string& name, uint64_t offset);
  // Changes a byte of a random file, and returns its name. Nothing if the disk holds no bytes.
  std::optional<std::string> damage_any();

  uint64_t used_bytes() const;
  uint64_t syncs() const { return syncs_; }
  // Files that were cut short, because a power cut or a failed sync found unsynced bytes in them.
  uint64_t files_torn() const { return files_torn_; }
  uint64_t bytes_written() const { return bytes_written_; }

  static constexpr Duration kUsualLeastLatency = 200us;
  static constexpr Duration kUsualMostLatency = 2ms;
  static constexpr uint64_t kDefaultCapacity = uint64_t{1} << 40;

 private:
  friend class Host;
  class Appender;

  struct File {
    std::shared_ptr<std::string> bytes = std::make_shared<std::string>();
    size_t synced = 0;
    bool write_failed = false;
    bool sync_failed = false;

    std::string& edit();
  };
  using Folder = std::map<std::string, std::shared_ptr<File>>;
  struct Replacement {
    std::string name;
    std::string contents;
  };

  // What the process's end leaves behind. The next run starts with all of that durable, as on the real disk.
  void end_process(bool power_lost);
  void tear(File& file);
  bool install_next_replacement();
  bool append(File& file, std::string_view bytes);
  Future<bool> sync(const std::string& name, const std::shared_ptr<File>& file);
  // Each of the two lanes, syncs and replacements, finishes its operations in order.
  Future<bool> enqueue(Time& lane_free_at, std::function<bool()> operation);

  Clock& clock_;
  Server& drive_;
  SeededRandom random_;
  Folder files_;
  // The names that a power cut is sure to keep.
  Folder durable_;
  std::deque<Replacement> replacements_;
  Time syncs_free_at_;
  Time replacements_free_at_;
  Duration least_latency_ = kUsualLeastLatency;
  Duration most_latency_ = kUsualMostLatency;
  uint64_t capacity_ = kDefaultCapacity;
  bool failing_ = false;
  bool is_cached_ = true;
  bool has_stalled_ = false;
  std::function<bool(const std::string&)> is_unreadable_;
  // Set while a crashed peer's objects are destroyed, so that their destructors save nothing.
  bool frozen_ = false;
  uint64_t syncs_ = 0;
  uint64_t files_torn_ = 0;
  uint64_t bytes_written_ = 0;
};

}  // namespace mosaic::simulated
