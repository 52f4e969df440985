#include "app/client/backup_sources.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include "dht/consensus/lineage.h"
#include "members/block_history.h"
#include "members/papers.h"
#include "runtime/real/mapping_faults.h"
#include "runtime/simulated/world.h"
#include "search/archive/archive_file.h"
#include "search/archive/blocked_items.h"
#include "search/archive/export.h"

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;
using Flaw = search::ArchiveReader::Flaw;

class Mapping final : public MappedFile {
 public:
  explicit Mapping(const fs::path& file) {
    namespace ipc = boost::interprocess;
    try {
      const ipc::file_mapping opened(file.c_str(), ipc::read_only);
      struct stat status{};
      if (fstat(opened.get_mapping_handle().handle, &status) != 0 || !S_ISREG(status.st_mode)) {
        throw UnreadableFile(fmt::format("cannot read {}: it is not a plain file", file.string()));
      }
      if (status.st_size > 0) {
        region_ = ipc::mapped_region(opened, ipc::read_only);
        real::watch_mapping(bytes(), file, status.st_ino);
      }
    } catch (const ipc::interprocess_exception& error) {
      throw UnreadableFile(fmt::format("cannot read {}: {}", file.string(), error.what()));
    }
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() override { real::forget_mapping(bytes()); }

  std::string_view bytes() const override { return {static_cast<char*>(region_.get_address()), region_.get_size()}; }
  void expect_scattered_reads() const override {}
  void expect_unchecked_reads() const override { real::forbid_zeros_in(bytes()); }
  void read_ahead(std::string_view /*part*/) const override {}
  bool is_cached(const char* /*byte*/) const override { return true; }

 private:
  boost::interprocess::mapped_region region_;
};

class BackupFile final : public BackupSource {
 public:
  explicit BackupFile(const fs::path& path) : mapping_(path), reader_(mapping_.bytes()) {
    if (reader_.flaw() == Flaw::no_archive || reader_.flaw() == Flaw::newer_format) {
      throw std::runtime_error(fmt::format("{} {}", path.string(), reader_.describe_flaw()));
    }
  }

  std::optional<search::CopiedItem> next() override { return reader_.next(); }
  double progress() const override {
    return static_cast<double>(reader_.bytes_read()) / std::max<size_t>(mapping_.bytes().size(), 1);
  }
  std::optional<std::string> flaw() const override {
    return reader_.flaw() == Flaw::none ? std::nullopt : std::optional(reader_.describe_flaw());
  }

 private:
  Mapping mapping_;
  search::ArchiveReader reader_;
};

// A store tidies its folder as it opens. Here its changes go to `scratch`.
class UnchangingFolder final : public Disk {
 public:
  UnchangingFolder(fs::path path, Disk& scratch) : path_(std::move(path)), scratch_(scratch) {}

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
      names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }
  std::shared_ptr<const MappedFile> map(const std::string& name) override {
    return fs::exists(path_ / name) ? std::make_shared<Mapping>(path_ / name) : nullptr;
  }
  std::unique_ptr<AppendFile> create(const std::string& name) override { return scratch_.create(name); }
  Future<bool> replace(const std::string& name, std::string contents) override {
    return scratch_.replace(name, std::move(contents));
  }
  void remove(const std::string& name) override { scratch_.remove(name); }
  uint64_t free_bytes() override { return scratch_.free_bytes(); }
  bool has_stalled() const override { return false; }

 private:
  fs::path path_;
  Disk& scratch_;
};

class CopiedFolder final : public BackupSource {
 public:
  explicit CopiedFolder(const fs::path& path) : disk_(path, idle_.disk) {
    if (store_.notes().empty() && store_.bytes_in({}) == 0 && store_.totals().damage_found == 0) {
      throw std::runtime_error(
          fmt::format("{} is not a peer's data folder; give the one that the peer had as --data", path.string()));
    }
    const std::shared_ptr<const MappedFile> orders = disk_.map(members::Papers::kFileName);
    const auto blocks = orders ? members::BlockHistory::in_file(orders->bytes()) : members::BlockHistory();
    has_damaged_orders_ = !blocks;
    page_.items = search::items_naming(blocks ? blocks->in_force : search::Blocks());
  }

  std::optional<search::CopiedItem> next() override {
    while (page_.items.empty() && page_.next) {
      page_ = search::export_page(store_, dht::Lineage::past_in(store_), *page_.next, dht::Range().last());
    }
    if (page_.items.empty()) {
      return std::nullopt;
    }
    search::CopiedItem item = std::move(page_.items.back());
    page_.items.pop_back();
    return item;
  }
  double progress() const override { return page_.next ? static_cast<double>(page_.next->key) / 0x1p64 : 1; }
  std::optional<std::string> flaw() const override {
    // A log ends in zeros, so its checksums cannot show every page that failed.
    if (real::count_failed_pages() > failed_before_) {
      return "has a part that the disk failed to read; the folders of other peers may have what it lacks";
    }
    const storage::StoreTotals totals = store_.totals();
    if (totals.damage_found == 0 && !totals.opened_torn) {
      return has_damaged_orders_
                 ? std::optional("has damaged orders, so only the folders of other peers can tell what was blocked")
                 : std::nullopt;
    }
    return fmt::format("{}, or was copied while its peer ran; the folders of other peers may have what it lacks",
                       totals.damage_found > 0 ? "is damaged" : "is cut off");
  }

 private:
  size_t failed_before_ = real::count_failed_pages();
  // Its time never passes, so the store begins no merge and no checkpoint.
  simulated::World world_{0};
  Runtime& idle_ = world_.add_host().runtime();
  UnchangingFolder disk_;
  Runtime runtime_{idle_.clock, idle_.random, idle_.network, disk_, idle_.workers, idle_.spare_cores, idle_.log};
  storage::DiskStore store_{runtime_};
  search::ExportPage page_{.next = search::ExportCursor()};
  bool has_damaged_orders_ = false;
};

}  // namespace

std::unique_ptr<BackupSource> BackupSource::open(const fs::path& path) {
  if (fs::is_directory(path)) {
    return std::make_unique<CopiedFolder>(path);
  }
  return std::make_unique<BackupFile>(path);
}

std::vector<fs::path> set_aside_in(const fs::path& path) {
  std::vector<fs::path> files;
  if (fs::is_directory(path)) {
    files.assign(fs::directory_iterator(path), {});
  }
  std::erase_if(files, [](const fs::path& file) { return file.extension() != ".records"; });
  return files;
}

bool is_backup_file(const fs::path& path) {
  if (!fs::is_regular_file(path)) {
    return false;
  }
  const Flaw of_beginning = search::ArchiveReader(Mapping(path).bytes()).flaw();
  return of_beginning != Flaw::no_archive && of_beginning != Flaw::damaged;
}

}  // namespace mosaic::app::client
