// All entries other than postings. Their names are in memory, and their values in value files.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/store.h"
#include "storage/manifest.h"
#include "storage/name_index.h"
#include "storage/value_file.h"

namespace mosaic::storage {

class ValueTable {
 public:
  // The first byte of a name, or zero for the empty name.
  using Kind = uint8_t;

  struct Scan {
    Kind kind = 0;
    dht::Key key{};
    std::string_view name;
    dht::Key last{};
    // The scan ends at the first name that does not start with this.
    std::string_view prefix;
    bool with_values = true;
  };

  // What a checkpoint must write, and the files that it thereby makes needless.
  struct Frozen {
    std::vector<ValueFile> drafts;
    std::vector<FileNumber> emptied;
  };

  struct FileUse {
    std::shared_ptr<const StoredFile> file;
    // By `ValueFile::entry_bytes`.
    uint64_t all_bytes = 0;
    uint64_t live_bytes = 0;
    uint64_t live_entries = 0;
    // It has shown damage.
    bool suspect = false;
  };

  // Where `list_some` goes on.
  struct Cursor {
    Kind kind = 0;
    dht::Key key{};
    std::string name;
  };

  // Goes through the entries of all kinds in order. No entry may be added or dropped meanwhile.
  class Walk {
   public:
    Walk(ValueTable& table, dht::Key key, std::string_view name);
    // False if the visitor stopped it.
    bool visit_before(NameIndex::Name end, const dht::Store::Visitor& visit);
    // The same without reading values. `visit` takes a name and its slot.
    template <typename Visit>
    bool visit_names_before(NameIndex::Name end, Visit visit) {
      return advance_to(end, [&](const Next& next) {
        const ValueSlot slot = next.position.slot();
        return slot.file == 0 || visit(next.name, slot);
      });
    }

   private:
    struct Next {
      NameIndex::Name name;
      NameIndex::Position position;
    };

    template <typename Visit>
    bool advance_to(NameIndex::Name end, Visit visit) {
      while (!next_.empty() && next_.back().name < end) {
        if (!visit(next_.back())) {
          return false;
        }
        advance();
      }
      return true;
    }
    void advance();

    ValueTable& table_;
    // One for each kind that has more entries, with the least last.
    std::vector<Next> next_;
  };

  // `on_loss` hears of each entry that turns out to be damaged, which from then on is not stored.
  ValueTable(StoreFiles& files, uint64_t file_bytes, std::function<void(dht::Key)> on_loss)
      : store_files_(files), file_bytes_(file_bytes), on_loss_(std::move(on_loss)) {}

  static Kind kind_of(std::string_view name) { return name.empty() ? 0 : static_cast<Kind>(name.front()); }

  // Returns how many of the manifest's files were missing or damaged.
  size_t load(const Manifest& manifest);
  void describe(Manifest& manifest) const;

  // False if this version or a higher one is stored.
  bool merge(const dht::Entry& entry);
  void drop(dht::Range range);

  std::optional<dht::Version> version_of(dht::Key key, std::string_view name) const;
  // Valid until the table changes.
  std::optional<dht::Entry> get(dht::Key key, std::string_view name);
  // False if the visitor stopped it.
  bool scan(const Scan& scan, const dht::Store::Visitor& visit);
  uint64_t count_of_kind(Kind kind) const { return counts_[kind]; }
  uint64_t bytes_in(dht::Range range) const;

  Frozen freeze();
  // The drafts are on the disk, in the same order.
  void finish_freeze(const Frozen& frozen, std::span<const std::shared_ptr<const StoredFile>> stored);

  // For joining files. In order of number.
  std::vector<FileUse> stored_files() const;
  // Adds some of the live entries of the join's inputs to it. Nothing once all have been.
  std::optional<Cursor> list_some(const Cursor& from, ValueJoin& join) const;
  // How often entries have been dropped.
  uint64_t drops() const { return drops_; }
  // Entries move to it until `forget_emptied_files`.
  void add_file(const std::shared_ptr<const StoredFile>& joined, uint64_t all_bytes);
  // Unless the entry has changed since it was listed. If it was not copied, this finds it lost.
  void move(const ValueJoin::Value& value);
  void forget_emptied_files();
  // Has the file emptied soon, which finds out what is lost.
  void suspect(FileNumber number);

 private:
  struct File {
    ValueFile file;
    uint64_t all_bytes = 0;
    uint64_t live_bytes = 0;
    uint64_t live_entries = 0;
    bool suspect = false;
  };

  // Null if the kind has never had an entry.
  const NameIndex* index_of(Kind kind) const;
  std::optional<NameIndex::Position> find(dht::Key key, std::string_view name) const;
  NameIndex::Position find_or_add(dht::Key key, std::string_view name);
  void assign(NameIndex::Position position, ValueSlot slot);
  // Adds the entry to the counts, or with a `sign` of -1 takes it out.
  void tally(NameIndex::Name name, ValueSlot slot, int sign);
  void store(NameIndex::Position position, const dht::Entry& entry);
  std::optional<dht::Entry> read(NameIndex::Position position);
  template <typename Visit>
  void for_each_in(dht::Range range, Visit visit) const;

  StoreFiles& store_files_;
  uint64_t file_bytes_;
  std::function<void(dht::Key)> on_loss_;
  std::map<Kind, NameIndex> indexes_;

  std::array<uint32_t, 256> counts_{};
  std::map<FileNumber, File> files_;
  File* growing_ = nullptr;
  std::vector<DroppedRange> dropped_;
  uint64_t drops_ = 0;
  FileNumber joined_ = 0;
  // The ranges that `bytes_in` has been asked about, kept up to date from then on.
  mutable std::vector<std::pair<dht::Range, uint64_t>> measured_;
};

}  // namespace mosaic::storage
