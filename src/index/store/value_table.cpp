#include "index/store/value_table.h"

#include <algorithm>

namespace mosaic::index {
namespace {

constexpr size_t kMaxMeasuredRanges = 256;
// A file is emptied once one part in this many is superseded or dropped.
constexpr uint64_t kWasteShare = 5;
// Files below this share of the usual size are small, and so is waste.
constexpr uint64_t kSmallShare = 16;
constexpr size_t kMaxSmallFiles = 8;
// One call of `move_out_some` takes a fraction of a millisecond: passing an entry counts as copying 64 bytes.
constexpr uint64_t kMoveStepBytes = uint64_t{256} * 1024;
constexpr uint64_t kPassedEntryBytes = 64;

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
        if (auto& named = slot_for(entry.key, entry.name); named.second.version <= entry.version) {
          assign(named, {entry.version, &file, extent});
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
  auto& named = slot_for(entry.key, entry.name);
  // A repeat is acknowledged on the strength of the stored copy, so that has to be readable.
  if (named.second.file != nullptr &&
      (named.second.version > entry.version || (named.second.version == entry.version && read(named)))) {
    return false;
  }
  store(named, entry);
  return true;
}

void ValueTable::drop(dht::Range range) {
  for (auto& [kind, slots] : slots_) {
    auto named = slots.lower_bound(NameView{range.first, {}});
    while (named != slots.end() && range.contains(named->first.first)) {
      assign(*named, {});
      named = slots.erase(named);
    }
  }
  growing_ = nullptr;
  std::erase_if(dropped_, [&](const DroppedRange& old) {
    const bool applies_to_no_file = files_.empty() || old.before_file <= files_.begin()->first;
    return applies_to_no_file || (range.contains(old.first) && range.contains(old.last));
  });
  dropped_.push_back({range.first, range.last(), store_files_.take_number()});
}

std::optional<dht::Version> ValueTable::version_of(dht::Key key, std::string_view name) const {
  const auto slots = slots_.find(kind_of(name));
  if (slots == slots_.end()) {
    return std::nullopt;
  }
  const auto named = slots->second.find(NameView{key, name});
  const bool stored = named != slots->second.end() && named->second.file != nullptr;
  return stored ? std::optional(named->second.version) : std::nullopt;
}

std::optional<dht::Entry> ValueTable::get(dht::Key key, std::string_view name) {
  const auto slots = slots_.find(kind_of(name));
  if (slots == slots_.end()) {
    return std::nullopt;
  }
  const auto named = slots->second.find(NameView{key, name});
  return named != slots->second.end() ? read(*named) : std::nullopt;
}

bool ValueTable::scan(const Scan& scan, const dht::Store::Visitor& visit) {
  const auto slots = slots_.find(scan.kind);
  if (slots == slots_.end()) {
    return true;
  }
  for (auto named = slots->second.lower_bound(NameView{scan.key, scan.name}); named != slots->second.end(); ++named) {
    const auto& [key, name] = named->first;
    if (key > scan.last || !name.starts_with(scan.prefix)) {
      break;
    }
    if (named->second.file == nullptr) {
      continue;
    }
    const std::optional<dht::Entry> entry =
        scan.with_values ? read(*named) : dht::Entry{key, name, named->second.version, {}};
    if (entry && !visit(*entry)) {
      return false;
    }
  }
  return true;
}

std::optional<dht::Key> ValueTable::first_key_from(dht::Key key) const {
  std::optional<dht::Key> first;
  for (const auto& [kind, slots] : slots_) {
    if (const auto named = slots.lower_bound(NameView{key, {}}); named != slots.end()) {
      first = std::min(first.value_or(named->first.first), named->first.first);
    }
  }
  return first;
}

uint64_t ValueTable::bytes_in(dht::Range range) const {
  const auto known = std::ranges::find(measured_, range, &std::pair<dht::Range, uint64_t>::first);
  if (known != measured_.end()) {
    return known->second;
  }
  uint64_t bytes = 0;
  for (const auto& [kind, slots] : slots_) {
    for (auto named = slots.lower_bound(NameView{range.first, {}});
         named != slots.end() && range.contains(named->first.first); ++named) {
      if (named->second.file != nullptr) {
        bytes += ValueFile::entry_bytes(named->first.second.size(), named->second.extent.size);
      }
    }
  }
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
  uint64_t work = 0;
  for (auto slots = slots_.lower_bound(from.kind); slots != slots_.end(); ++slots) {
    auto named = slots->second.lower_bound(slots->first == from.kind ? NameView{from.key, from.name} : NameView{});
    for (; named != slots->second.end(); ++named) {
      if (work >= kMoveStepBytes) {
        return Cursor{slots->first, named->first.first, named->first.second};
      }
      work += kPassedEntryBytes;
      if (named->second.file != nullptr && named->second.file->being_emptied) {
        if (const std::optional<dht::Entry> entry = read(*named)) {
          store(*named, *entry);
          work += entry->value.size();
        }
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

ValueTable::Slots::value_type& ValueTable::slot_for(dht::Key key, std::string_view name) {
  const auto [slots, new_kind] = slots_.try_emplace(kind_of(name));
  if (new_kind) {
    kinds_.insert(std::ranges::lower_bound(kinds_, slots->first), slots->first);
  }
  return *slots->second.try_emplace(Name{key, name}).first;
}

void ValueTable::assign(Slots::value_type& named, Slot slot) {
  const auto& [key, name] = named.first;
  const auto tally = [&](const Slot& counted, int sign) {
    if (counted.file == nullptr) {
      return;
    }
    const uint64_t bytes = sign * ValueFile::entry_bytes(name.size(), counted.extent.size);
    counted.file->live_bytes += bytes;
    counts_[kind_of(name)] += counted.extent.size > 0 ? sign : 0;
    for (auto& [range, total] : measured_) {
      total += range.contains(key) ? bytes : 0;
    }
  };
  tally(named.second, -1);
  tally(slot, 1);
  named.second = slot;
}

void ValueTable::store(Slots::value_type& named, const dht::Entry& entry) {
  if (growing_ == nullptr) {
    const FileNumber number = store_files_.take_number();
    growing_ = &files_.emplace(number, File{ValueFile(number, 2 * file_bytes_)}).first->second;
  }
  assign(named, {entry.version, growing_, growing_->file.add(entry)});
}

std::optional<dht::Entry> ValueTable::read(Slots::value_type& named) {
  const auto& [key, name] = named.first;
  const Slot slot = named.second;
  if (slot.file == nullptr) {
    return std::nullopt;
  }
  if (const std::optional<std::string_view> value = slot.file->file.read(key, slot.version, slot.extent)) {
    return dht::Entry{key, name, slot.version, *value};
  }
  slot.file->suspect = true;
  assign(named, {});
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

}  // namespace mosaic::index
