#include "storage/value_table.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

constexpr size_t kMaxMeasuredRanges = 256;
// One call of `list_some` takes a fraction of a millisecond.
constexpr size_t kPassedAtOnce = 8192;

}  // namespace

size_t ValueTable::load(const Manifest& manifest) {
  dropped_ = manifest.dropped;
  size_t unreadable = 0;
  std::map<Kind, NameIndex::Loader> loaders;
  for (const FileNumber number : manifest.value_files) {
    std::shared_ptr<const StoredFile> stored = store_files_.open(number, FileKind::values);
    if (!stored) {
      ++unreadable;
      continue;
    }
    File& file = files_.emplace(number, File{ValueFile(stored)}).first->second;
    file.suspect = !ValueFile::read_directory(*stored, [&](const dht::Entry& entry, ValueExtent extent) {
      file.all_bytes += ValueFile::entry_bytes(entry.name.size(), extent.size);
      const auto covers = [&](const DroppedRange& dropped) {
        return number < dropped.before_file && dropped.first <= entry.key && entry.key <= dropped.last;
      };
      if (std::ranges::none_of(dropped_, covers)) {
        loaders[kind_of(entry.name)].add({entry.key, entry.name}, {entry.version, number, extent});
      }
    });
    unreadable += file.suspect ? 1 : 0;
  }
  for (auto& [kind, loader] : loaders) {
    indexes_[kind] = std::move(loader).finish([this](NameIndex::Name name, ValueSlot slot) { tally(name, slot, 1); });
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
  ++drops_;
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
      next_.push_back({position.name(), position});
    }
  }
  std::ranges::sort(next_, std::greater(), &Next::name);
}

bool ValueTable::Walk::visit_before(NameIndex::Name end, const dht::Store::Visitor& visit) {
  return advance_to(end, [&](const Next& next) {
    const std::optional<dht::Entry> entry = table_.read(next.position);
    return !entry || visit(*entry);
  });
}

void ValueTable::Walk::advance() {
  Next next = next_.back();
  next.position.advance();
  if (next.position.at_end()) {
    next_.pop_back();
    return;
  }
  next.name = next.position.name();
  auto place = std::prev(next_.end());
  for (; place != next_.begin() && std::prev(place)->name < next.name; --place) {
    *place = *std::prev(place);
  }
  *place = next;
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
    if (file.live_bytes == 0 && number != joined_) {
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

std::vector<ValueTable::FileUse> ValueTable::stored_files() const {
  std::vector<FileUse> uses;
  for (const auto& [number, file] : files_) {
    if (file.file.stored()) {
      uses.push_back({file.file.stored(), file.all_bytes, file.live_bytes, file.live_entries, file.suspect});
    }
  }
  return uses;
}

std::optional<ValueTable::Cursor> ValueTable::list_some(const Cursor& from, ValueJoin& join) const {
  size_t passed = 0;
  for (auto indexed = indexes_.lower_bound(from.kind); indexed != indexes_.end(); ++indexed) {
    const auto& [kind, index] = *indexed;
    auto position = index.lower_bound(kind == from.kind ? NameIndex::Name{from.key, from.name} : NameIndex::Name{});
    for (; !position.at_end(); position.advance()) {
      const auto [key, name] = position.name();
      if (++passed > kPassedAtOnce) {
        return Cursor{kind, key, std::string(name)};
      }
      if (std::ranges::binary_search(join.inputs, FileNumber{position.slot().file}, {}, &StoredFile::number)) {
        join.values.push_back({key, std::string(name), position.slot()});
      }
    }
  }
  return std::nullopt;
}

void ValueTable::add_file(const std::shared_ptr<const StoredFile>& joined, uint64_t all_bytes) {
  files_.emplace(joined->number, File{ValueFile(joined), all_bytes});
  joined_ = joined->number;
}

void ValueTable::move(const ValueJoin::Value& value) {
  const std::optional<NameIndex::Position> position = find(value.key, value.name);
  if (!position || position->slot().file != value.slot.file) {
    return;
  }
  if (value.new_offset) {
    assign(*position, {value.slot.version, joined_, {*value.new_offset, value.slot.extent.size}});
  } else {
    read(*position);
  }
}

void ValueTable::forget_emptied_files() {
  joined_ = 0;
  std::erase_if(files_, [](const auto& file) { return file.second.file.stored() && file.second.live_bytes == 0; });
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
  const NameIndex::Name name = position.name();
  tally(name, position.slot(), -1);
  tally(name, slot, 1);
  indexes_.at(kind_of(name.second)).set(position, slot);
}

void ValueTable::tally(NameIndex::Name name, ValueSlot slot, int sign) {
  if (slot.file == 0) {
    return;
  }
  const uint64_t bytes = sign * ValueFile::entry_bytes(name.second.size(), slot.extent.size);
  File& file = files_.at(FileNumber{slot.file});
  file.live_bytes += bytes;
  file.live_entries += sign;
  counts_[kind_of(name.second)] += slot.extent.size > 0 ? sign : 0;
  for (auto& [range, total] : measured_) {
    total += range.contains(name.first) ? bytes : 0;
  }
}

void ValueTable::store(NameIndex::Position position, const dht::Entry& entry) {
  if (growing_ == nullptr) {
    const FileNumber number = store_files_.take_number();
    growing_ = &files_.emplace(number, File{ValueFile(number, 2 * file_bytes_)}).first->second;
  }
  growing_->all_bytes += ValueFile::entry_bytes(entry.name.size(), entry.value.size());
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

}  // namespace mosaic::storage
