#include "members/kept_file.h"

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::members {
namespace {

constexpr Duration kRetryDelay = 2s;
constexpr Duration kPoll = 5ms;

}  // namespace

std::optional<std::string> KeptFile::contents_of(std::string_view file) {
  ByteReader reader(file);
  const auto checksum = reader.read<uint64_t>();
  return checksum == hash64(reader.rest()) ? std::optional(std::string(reader.rest())) : std::nullopt;
}

std::string KeptFile::read() const {
  const std::shared_ptr<const MappedFile> file = runtime_.disk.map(name_);
  std::optional<std::string> contents = file ? contents_of(file->bytes()) : "";
  if (!contents) {
    runtime_.log.warn("the file `" + name_ + "` is damaged, so the peer does without it");
  }
  return std::move(contents).value_or("");
}

void KeptFile::save_after(Duration delay) {
  if (changes_++ == saved_changes_) {
    saving_.spawn(save(delay));
  }
}

Task<> KeptFile::save(Duration delay) {
  for (Duration wait = delay; saved_changes_ < changes_;) {
    co_await Sleep(runtime_.clock, wait);
    const uint64_t changes = changes_;
    const std::string contents = contents_();
    Future<bool> replacing = runtime_.disk.replace(name_, std::string(bytes_of(hash64(contents))) + contents);
    const bool is_saved = co_await replacing;
    saved_changes_ = is_saved ? changes : saved_changes_;
    wait = is_saved ? delay : std::max(delay, kRetryDelay);
  }
}

Task<bool> KeptFile::is_saved_by(Time deadline) {
  const uint64_t changes = changes_;
  while (saved_changes_ < changes && runtime_.clock.now() < deadline) {
    co_await Sleep(runtime_.clock, kPoll);
  }
  co_return saved_changes_ >= changes;
}

}  // namespace mosaic::members
