#include "storage/value_table.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

constexpr size_t kMaxMeasuredRanges = 256;
// A file is emptied once one part in this many is superseded or dropped.
constexpr uint64_t kWasteShare = 5;
// Files below this share of the usual size are small, and so is waste.
constexpr uint64_t kSmallShare = 16;
constexpr size_t kMaxSmallFiles = 8;
// One call of `move_out_some` takes a fraction of a millisecond: passing an entry counts as copying 32 bytes.
constexpr uint64_t kMoveStepBytes = uint64_t{256} * 1024;
constexpr uint64_t kPassedEntryBytes = 32;

}  // namespace

size_t ValueTable::load(const Manifest& manifest) {
  dropped_ = manifest.dropped;
  size_t unreadable = 0;
  for (const FileNumber number : manifest.value_files) {
    std::shared_ptr<const StoredFile> stored = store_files_.open(number, FileKind::values);
    if (!stored) {
      ++unreadable;
      continue;
    }
    File& file = files_.emplace(number, File{ValueFile(stored)}).first->second;
    file.suspect = !ValueFile::read_directory(*stored, [&](const dht::Entry& entry, ValueExtent extent) {
      const auto covers = [&](const DroppedRange& dropped) {
        return number < dropped.before_file && dropped.first <= entry.key && entry.key <= dropped.last;
      };
      if (std::ranges::none_of(dropped_, covers)) {
        // In a tie the later copy wins, since it may be the repair of a damaged one.
        if (const NameIndex::Position position = find_or_add(entry.key, entry.name);
            position.slot().version <= entry.version) {
          assign(position, {entry.version, number, extent});
        }
      }
    });
    unreadable += file.suspect ? 1 : 0;
  }
  return unreadable;
}

void ValueTable::describe(Manifest& manifest) const {
  for (const auto& [number, file] : files_) {
    if (file.file.stored()) {
      manifest.value_files.push_back(number);
    }
  }
  manifest.dropped = dropped_;
}

bool ValueTable::merge(const dht::Entry& entry) {
  const NameIndex::Position position = find_or_add(entry.key, entry.name);
  const ValueSlot stored = position.slot();
  // A repeat is acknowledged on the strength of the stored copy, so that has to be readable.
  if (stored.file != 0 && (stored.version > entry.version || (stored.version == entry.version && read(position)))) {
    return false;
  }
  store(position, entry);
  return true;
}

template <typename Visit>
void ValueTable::for_each_in(dht::Range range, Visit visit) const {
  for (const auto& [kind, index] : indexes_) {
    for (auto position = index.lower_bound({range.first, {}});
         !position.at_end() && range.contains(position.name().first); position.advance()) {
      visit(position);
    }
  }
}

void ValueTable::drop(dht::Range range) {
  bool has_any = false;
  for_each_in(range, [&](NameIndex::Position position) {
    has_any = true;
    assign(position, {});
  });
  // A drop costs a file and a row of the manifest.
  if (!has_any) {
    return;
  }
  for (auto& [kind, index] : indexes_) {
    index.erase(range);
  }
  growing_ = nullptr;
  std::erase_if(dropped_, [&](const DroppedRange& old) {
    const bool applies_to_no_file = files_.empty() || old.before_file <= files_.begin()->first;
    return applies_to_no_file || (range.contains(old.first) && range.contains(old.last));
  });
  dropped_.push_back({range.first, range.last(), store_files_.take_number()});
}

std::optional<dht::Version> ValueTable::version_of(dht::Key key, std::string_view name) const {
  const std::optional<NameIndex::Position> position = find(key, name);
  return position ? std::optional(dht::Version{position->slot().version}) : std::nullopt;
}

std::optional<dht::Entry> ValueTable::get(dht::Key key, std::string_view name) {
  const std::optional<NameIndex::Position> position = find(key, name);
  return position ? read(*position) : std::nullopt;
}

bool ValueTable::scan(const Scan& scan, const dht::Store::Visitor& visit) {
  const NameIndex* index = index_of(scan.kind);
  if (index == nullptr) {
    return true;
  }
  for (auto position = index->lower_bound({scan.key, scan.name}); !position.at_end(); position.advance()) {
    const auto [key, name] = position.name();
    if (key > scan.last || !name.starts_with(scan.prefix)) {
      break;
    }
    if (position.slot().file == 0) {
      continue;
    }
    const std::optional<dht::Entry> entry =
        scan.with_values ? read(position) : dht::Entry{key, name, position.slot().version, {}};
    if (entry && !visit(*entry)) {
      return false;
    }
  }
  return true;
}

ValueTable::Walk::Walk(ValueTable& table, dht::Key key, std::string_view name) : table_(table) {
  for (const auto& [kind, index] : table.indexes_) {
    if (const NameIndex::Position position = index.lower_bound({key, name}); !position.at_end()) {
      positions_.push_back(position);
    }
  }
}

bool ValueTable::Walk::visit_before(NameIndex::Name end, const dht::Store::Visitor& visit) {
  while (!positions_.empty()) {
    const auto next = std::ranges::min_element(positions_, {}, &NameIndex::Position::name);
    if (next->name() >= end) {
      break;
    }
    if (const std::optional<dht::Entry> entry = table_.read(*next); entry && !visit(*entry)) {
      return false;
    }
    next->advance();
    if (next->at_end()) {
      positions_.erase(next);
    }
  }
  return true;
}

uint64_t ValueTable::bytes_in(dht::Range range) const {
  const auto known = std::ranges::find(measured_, range, &std::pair<dht::Range, uint64_t>::first);
  if (known != measured_.end()) {
    return known->second;
  }
  uint64_t bytes = 0;
  for_each_in(range, [&](NameIndex::Position position) {
    if (const ValueSlot slot = position.slot(); slot.file != 0) {
      bytes += ValueFile::entry_bytes(position.name().second.size(), slot.extent.size);
    }
  });
  if (measured_.size() == kMaxMeasuredRanges) {
    measured_.erase(measured_.begin());
  }
  measured_.emplace_back(range, bytes);
  return bytes;
}

ValueTable::Frozen ValueTable::freeze() {
  growing_ = nullptr;
  Frozen frozen;
  for (const auto& [number, file] : files_) {
    if (file.live_bytes == 0) {
      frozen.emptied.push_back(number);
    } else if (!file.file.stored()) {
      frozen.drafts.push_back(file.file);
    }
  }
  return frozen;
}

void ValueTable::finish_freeze(const Frozen& frozen, std::span<const std::shared_ptr<const StoredFile>> stored) {
  for (const std::shared_ptr<const StoredFile>& file : stored) {
    files_.at(file->number).file.adopt(file);
  }
  for (const FileNumber number : frozen.emptied) {
    files_.erase(number);
  }
}

bool ValueTable::has_waste() const {
  uint64_t waste = 0;
  for (const auto& [number, file] : files_) {
    if (file.suspect) {
      return true;
    }
    if (is_wasteful(file, false)) {
      waste += file.file.stored()->body.size() - file.live_bytes;
    }
  }
  return waste > file_bytes_ / kSmallShare;
}

bool ValueTable::choose_files_to_empty() {
  const bool many_small = has_many_small_files();
  std::vector<File*> wasteful;
  for (auto& [number, file] : files_) {
    if (is_wasteful(file, many_small)) {
      wasteful.push_back(&file);
    }
  }
  std::ranges::sort(wasteful, {}, [](const File* file) { return std::pair(file->live_bytes, file->file.number()); });
  uint64_t bytes = 0;
  for (File* file : wasteful) {
    file->being_emptied = bytes == 0 || bytes + file->live_bytes <= file_bytes_;
    bytes += file->live_bytes;
  }
  return bytes > 0;
}

std::optional<ValueTable::Cursor> ValueTable::move_out_some(const Cursor& from) {
  std::vector<FileNumber> chosen;
  for (const auto& [number, file] : files_) {
    if (file.being_emptied && file.live_bytes > 0) {
      chosen.push_back(number);
    }
  }
  uint64_t work = 0;
  for (auto indexed = indexes_.lower_bound(from.kind); !chosen.empty() && indexed != indexes_.end(); ++indexed) {
    const auto& [kind, index] = *indexed;
    auto position = index.lower_bound(kind == from.kind ? NameIndex::Name{from.key, from.name} : NameIndex::Name{});
    for (; !position.at_end(); position.advance()) {
      if (work >= kMoveStepBytes) {
        return Cursor{kind, position.name().first, std::string(position.name().second)};
      }
      work += kPassedEntryBytes;
      if (!std::ranges::binary_search(chosen, FileNumber{position.slot().file})) {
        continue;
      }
      if (const std::optional<dht::Entry> entry = read(position)) {
        store(position, *entry);
        work += entry->value.size();
      }
    }
  }
  return std::nullopt;
}

std::vector<std::weak_ptr<const StoredFile>> ValueTable::stored_files() const {
  std::vector<std::weak_ptr<const StoredFile>> stored;
  for (const auto& [number, file] : files_) {
    if (file.file.stored()) {
      stored.push_back(file.file.stored());
    }
  }
  return stored;
}

void ValueTable::suspect(FileNumber number) {
  if (const auto file = files_.find(number); file != files_.end()) {
    file->second.suspect = true;
  }
}

const NameIndex* ValueTable::index_of(Kind kind) const {
  const auto indexed = indexes_.find(kind);
  return indexed != indexes_.end() ? &indexed->second : nullptr;
}

std::optional<NameIndex::Position> ValueTable::find(dht::Key key, std::string_view name) const {
  const NameIndex* index = index_of(kind_of(name));
  if (index == nullptr) {
    return std::nullopt;
  }
  const NameIndex::Position position = index->lower_bound({key, name});
  const bool stored = !position.at_end() && position.name() == NameIndex::Name{key, name} && position.slot().file != 0;
  return stored ? std::optional(position) : std::nullopt;
}

NameIndex::Position ValueTable::find_or_add(dht::Key key, std::string_view name) {
  return indexes_[kind_of(name)].insert({key, name});
}

void ValueTable::assign(NameIndex::Position position, ValueSlot slot) {
  const auto [key, name] = position.name();
  const auto tally = [&](ValueSlot counted, int sign) {
    if (counted.file == 0) {
      return;
    }
    const uint64_t bytes = sign * ValueFile::entry_bytes(name.size(), counted.extent.size);
    files_.at(FileNumber{counted.file}).live_bytes += bytes;
    counts_[kind_of(name)] += counted.extent.size > 0 ? sign : 0;
    for (auto& [range, total] : measured_) {
      total += range.contains(key) ? bytes : 0;
    }
  };
  tally(position.slot(), -1);
  tally(slot, 1);
  indexes_.at(kind_of(name)).set(position, slot);
}

void ValueTable::store(NameIndex::Position position, const dht::Entry& entry) {
  if (growing_ == nullptr) {
    const FileNumber number = store_files_.take_number();
    growing_ = &files_.emplace(number, File{ValueFile(number, 2 * file_bytes_)}).first->second;
  }
  assign(position, {entry.version, growing_->file.number(), growing_->file.add(entry)});
}

std::optional<dht::Entry> ValueTable::read(NameIndex::Position position) {
  const auto [key, name] = position.name();
  const ValueSlot slot = position.slot();
  if (slot.file == 0) {
    return std::nullopt;
  }
  File& file = files_.at(FileNumber{slot.file});
  if (const std::optional<std::string_view> value = file.file.read(key, slot.version, slot.extent)) {
    return dht::Entry{key, name, slot.version, *value};
  }
  file.suspect = true;
  assign(position, {});
  on_loss_(key);
  return std::nullopt;
}

bool ValueTable::is_wasteful(const File& file, bool many_small) const {
  if (!file.file.stored()) {
    return false;
  }
  const uint64_t size = file.file.stored()->body.size();
  // The file's ending is not counted as live, and emptying the file would not save it.
  const uint64_t needed = file.live_bytes + ValueFile::entry_bytes(0, 0);
  return file.suspect || needed < size - (size / kWasteShare) || (many_small && size < file_bytes_ / kSmallShare);
}

bool ValueTable::has_many_small_files() const {
  const auto is_small = [&](const auto& numbered) {
    const std::shared_ptr<const StoredFile>& stored = numbered.second.file.stored();
    return stored && stored->body.size() < file_bytes_ / kSmallShare;
  };
  return std::cmp_greater(std::ranges::count_if(files_, is_small), kMaxSmallFiles);
}

}  // namespace mosaic::storage
