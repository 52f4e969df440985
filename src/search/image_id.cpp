#include "search/image_id.h"

#include <sodium.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>
#include <vector>

#include "search/hex.h"

namespace mosaic::search {

ImageId ImageId::of(std::span<const vision::Descriptor> descriptors) {
  // The first bytes, as one number, nearly always decide the order.
  using Keyed = std::pair<uint64_t, const vision::Descriptor*>;
  std::vector<Keyed> sorted;
  sorted.reserve(descriptors.size());
  for (const vision::Descriptor& descriptor : descriptors) {
    sorted.emplace_back(boost::endian::load_big_u64(descriptor.data()), &descriptor);
  }
  std::ranges::sort(sorted, [](const Keyed& a, const Keyed& b) {
    return a.first != b.first ? a.first < b.first : *a.second < *b.second;
  });

  ImageId id;
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, sizeof id);
  for (const auto& [key, descriptor] : sorted) {
    crypto_generichash_update(&state, descriptor->data(), descriptor->size());
  }
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(&id), sizeof id);
  return id;
}

std::optional<ImageId> ImageId::parse(std::string_view text) { return from_hex<ImageId>(text); }

std::string ImageId::text() const { return to_hex(bytes_of(*this)); }

}  // namespace mosaic::search
