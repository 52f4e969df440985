#include "storage/value_directory.h"

#include <algorithm>

#include "storage/sealed.h"

namespace mosaic::storage {
namespace {

// A name is one byte for its kind, and then mostly hashes of this size.
constexpr size_t kWordBytes = 8;
constexpr size_t kMostRepeatedWords = 15;

struct Head {
  uint32_t name_size : 8;
  uint32_t repeated_words : 4;
  uint32_t repeats_key : 1;
  uint32_t repeats_version : 1;
  uint32_t value_size : 18;

  size_t kind_size() const { return std::min<size_t>(name_size, 1); }
  // Where the name goes on after its kind and the words that it repeats.
  size_t rest_at() const { return kind_size() + (repeated_words * kWordBytes); }
};
static_assert(dht::kMaxValueBytes < size_t{1} << 18);

// Only this tells the formats apart, since a file's header may be damaged.
uint64_t seed_of(FileNumber number, uint64_t format) { return ((format - 1) << 32) | number; }

// Each entry is as in a dht::Batch, with its size for its value.
bool read_format_1(std::string_view bytes, const ValueDirectory::Visitor& visit) {
  for (dht::Batch::Iterator listed(bytes); listed != dht::Batch::end(); ++listed) {
    dht::Entry entry = *listed;
    const auto size = ByteReader(std::exchange(entry.value, {})).read<uint32_t>();
    if (!visit(entry, size)) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string_view ValueDirectory::sealed_part_of(const StoredFile& file) {
  const size_t end = file.body.size() - std::min(file.body.size(), sizeof(uint32_t));
  const size_t size = std::min<size_t>(ByteReader(file.body.substr(end)).read<uint32_t>(), end);
  return file.body.substr(end - size, size);
}

bool ValueDirectory::read(const StoredFile& file, const Visitor& visit) {
  const std::string_view sealed = sealed_part_of(file);
  file.mapping->read_ahead(sealed);
  const std::optional<std::string_view> bytes = unseal(sealed, seed_of(file.number, 2));
  if (!bytes) {
    const std::optional<std::string_view> older = unseal(sealed, seed_of(file.number, 1));
    return older && read_format_1(*older, visit);
  }
  Last last;
  for (ByteReader reader(*bytes); !reader.done();) {
    const auto head = reader.read<Head>();
    last.key = head.repeats_key != 0 ? last.key : reader.read<dht::Key>();
    last.version = head.repeats_version != 0 ? last.version : reader.read<dht::Version>();
    std::ranges::copy(reader.take(head.kind_size()), last.name.begin());
    std::ranges::copy(reader.take(head.name_size - head.rest_at()), last.name.begin() + head.rest_at());
    if (!reader.ok() || !visit({last.key, {last.name.data(), head.name_size}, last.version, {}}, head.value_size)) {
      return false;
    }
  }
  return true;
}

void ValueDirectory::add(const dht::Entry& entry, uint32_t value_size) {
  const std::string_view words = entry.name.substr(entry.name.empty() ? 0 : 1);
  const size_t same = std::ranges::mismatch(words, std::span(last_.name).subspan(1)).in1 - words.begin();
  const Head head{.name_size = static_cast<uint32_t>(entry.name.size()),
                  .repeated_words = static_cast<uint32_t>(std::min(same / kWordBytes, kMostRepeatedWords)),
                  .repeats_key = entry.key == last_.key ? 1U : 0U,
                  .repeats_version = entry.version == last_.version ? 1U : 0U,
                  .value_size = value_size};
  append(bytes_, head);
  if (head.repeats_key == 0) {
    append(bytes_, last_.key = entry.key);
  }
  if (head.repeats_version == 0) {
    append(bytes_, last_.version = entry.version);
  }
  bytes_.append(entry.name.substr(0, head.kind_size())).append(entry.name.substr(head.rest_at()));
  std::ranges::copy(entry.name, last_.name.begin());
}

std::string ValueDirectory::ending(FileNumber number) const {
  std::string ending = bytes_;
  seal(ending, 0, seed_of(number, 2));
  append(ending, static_cast<uint32_t>(ending.size()));
  return ending;
}

}  // namespace mosaic::storage
