#include "search/image_id.h"

#include <sodium.h>

#include <algorithm>
#include <vector>

#include "search/hex.h"

namespace mosaic::search {

ImageId ImageId::of(std::span<const vision::Descriptor> descriptors) {
  std::vector<const vision::Descriptor*> sorted;
  sorted.reserve(descriptors.size());
  for (const vision::Descriptor& descriptor : descriptors) {
    sorted.push_back(&descriptor);
  }
  std::ranges::sort(sorted, [](const auto* a, const auto* b) { return *a < *b; });

  ImageId id;
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, sizeof id);
  for (const vision::Descriptor* descriptor : sorted) {
    crypto_generichash_update(&state, descriptor->data(), descriptor->size());
  }
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(&id), sizeof id);
  return id;
}

std::optional<ImageId> ImageId::parse(std::string_view text) { return from_hex<ImageId>(text); }

std::string ImageId::text() const { return to_hex(bytes_of(*this)); }

}  // namespace mosaic::search
