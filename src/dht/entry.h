// What the DHT stores. Under each key there are entries with distinct names, and of two entries with the same key and
// name the higher version wins. So writes need no order, and any two copies can be merged.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "dht/key.h"
#include "runtime/bytes.h"
#include "runtime/check.h"

namespace mosaic::dht {

// An epoch in the high 32 bits, and below it a ticket from that epoch's first holder.
enum class Version : uint64_t { none = 0, final = ~uint64_t{0} };

inline constexpr int kTicketBits = 32;
// Every range begins with this epoch, so the versions that fit kUnissuedBits are below all that are handed out.
inline constexpr int kUnissuedBits = 40;
inline constexpr Epoch kFirstEpoch = Epoch{1} << (kUnissuedBits - kTicketBits);

inline Epoch epoch_of(Version version) { return static_cast<Epoch>(static_cast<uint64_t>(version) >> kTicketBits); }
// Outranks `version`, and no other that is ever handed out after it: tickets are even.
inline Version just_after(Version version) { return Version{static_cast<uint64_t>(version) + 1}; }

inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxValueBytes = size_t{128} * 1024;
// For entries that must travel together. It leaves room for what a message and a relay put around them.
inline constexpr size_t kMaxUncutBatchBytes = size_t{248} * 1024;

// Borrows its name and value. Entries that agree in key, name and version must mean the same: a copy keeps the first.
struct Entry {
  Key key{};
  std::string_view name;
  Version version{};
  std::string_view value;
};

// Entries packed one after another, as they travel and as they are logged.
class Batch {
 public:
  class Iterator {
   public:
    explicit Iterator(std::string_view bytes) : reader_(bytes) { ++*this; }
    const Entry& operator*() const { return entry_; }
    Iterator& operator++() {
      ended_ = reader_.done();
      if (!ended_) {
        entry_ = read_entry(reader_);
      }
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return ended_; }

   private:
    ByteReader reader_;
    Entry entry_;
    bool ended_ = false;
  };

  // Nothing if `bytes` is not a whole number of entries that fit their limits.
  static std::optional<Batch> parse(std::string bytes) {
    ByteReader reader(bytes);
    while (!reader.done()) {
      if (read_entry(reader).value.size() > kMaxValueBytes) {
        return std::nullopt;
      }
    }
    if (!reader.ok()) {
      return std::nullopt;
    }
    Batch batch;
    batch.bytes_ = std::move(bytes);
    return batch;
  }

  void add(const Entry& entry) {
    check(entry.name.size() <= kMaxNameBytes && entry.value.size() <= kMaxValueBytes, "an entry fits its limits");
    append(bytes_, entry.key);
    append(bytes_, entry.version);
    append(bytes_, static_cast<uint32_t>((entry.value.size() << 8) | entry.name.size()));
    bytes_.append(entry.name).append(entry.value);
  }
  void add(const Batch& other) { bytes_ += other.bytes_; }
  void reserve(size_t bytes) { bytes_.reserve(bytes); }

  Iterator begin() const { return Iterator(bytes_); }
  static std::default_sentinel_t end() { return {}; }
  bool empty() const { return bytes_.empty(); }
  const std::string& bytes() const { return bytes_; }

 private:
  static Entry read_entry(ByteReader& reader) {
    Entry entry;
    entry.key = reader.read<Key>();
    entry.version = reader.read<Version>();
    const auto sizes = reader.read<uint32_t>();
    entry.name = reader.take(sizes & 0xff);
    entry.value = reader.take(sizes >> 8);
    return entry;
  }

  std::string bytes_;
};

}  // namespace mosaic::dht
