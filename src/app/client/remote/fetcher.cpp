#include "app/client/remote/fetcher.h"

#include <fmt/core.h>

#include <fstream>

#include "app/client/draft.h"
#include "runtime/hash.h"
#include "vision/features_format.h"

// Beside each copy lies a receipt. Its first line is a checksum of the copy and of the other lines, which are those of
// Receipt::text.

namespace mosaic::app::client {
namespace {

namespace fs = std::filesystem;

struct Receipt {
  Edition edition;
  InputFile::Original original;

  std::string text() const {
    return fmt::format("{} {} {:d}\n{}\n{}\n", edition.address, original.bytes, original.is_compressed_without_checksum,
                       edition.tag, edition.stamp);
  }
};

uint64_t checksum_of(const fs::path& copy, const Receipt& receipt) {
  uint64_t checksum = hash64(receipt.text());
  std::ifstream input(copy, std::ios::binary);
  std::string piece(size_t{1} << 16, '\0');
  while (const size_t size = input.read(piece.data(), piece.size()).gcount()) {
    checksum = hash64(std::string_view(piece).substr(0, size), checksum);
  }
  return checksum;
}

// Empty if it or the copy is missing or damaged.
Receipt receipt_for(const fs::path& copy) {
  Receipt receipt;
  uint64_t checksum = 0;
  std::ifstream input(receipt_beside(copy));
  input >> checksum >> receipt.edition.address >> receipt.original.bytes >>
      receipt.original.is_compressed_without_checksum;
  std::getline(input.ignore(), receipt.edition.tag);
  std::getline(input, receipt.edition.stamp);
  return input && checksum == checksum_of(copy, receipt) ? receipt : Receipt();
}

// is_compressed_without_checksum, for a file that has no ending: JPEG, JPEG XL in two forms, GIF, WebP, HEIF and AVIF.
bool starts_as_compressed_without_checksum(const fs::path& file) {
  constexpr auto kSignatures = std::to_array<std::pair<size_t, std::string_view>>(
      {{0, "\xff\xd8"}, {0, "\xff\x0a"}, {4, "JXL "}, {0, "GIF8"}, {8, "WEBP"}, {4, "ftyp"}});
  std::string start(12, '\0');
  std::ifstream(file, std::ios::binary).read(start.data(), start.size());
  return std::ranges::any_of(kSignatures,
                             [&](const auto& at) { return start.substr(at.first).starts_with(at.second); });
}

}  // namespace

void Fetcher::refresh(InputFile& input, const Link& link, ExtractorPool& extractors) const {
  const fs::path copy = cache_.file_for(link.url);
  Receipt receipt = trusts_cache_ ? receipt_for(copy) : Receipt();
  if (Download download(copy.parent_path()); download.fetch(link, receipt.edition)) {
    const fs::path file = download.file();
    receipt = {download.edition(), {fs::file_size(file), starts_as_compressed_without_checksum(file)}};
    if (const vision::Features features = read_image({.path = file}, extractors);
        features.paging.pages <= 1 && !features.paging.is_revised) {
      write_in_place(file, vision::serialize_features(features));
    }
    write_in_place(receipt_beside(copy), fmt::format("{}\n{}", checksum_of(file, receipt), receipt.text()));
    fs::rename(file, copy);
  }
  input.copy = copy;
  input.original = receipt.original;
}

}  // namespace mosaic::app::client
