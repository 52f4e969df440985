#include "app/peer/provider.h"

#include <fmt/core.h>

extern "C" {
#include <libloc/database.h>
}

#include "app/peer/addresses.h"
#include "app/shared_library.h"

#define LIBLOC(name) reinterpret_cast<decltype(&(name))>(library.function(#name))

namespace mosaic::app {
namespace {

constexpr const char* kDatabase = "/usr/share/libloc-location/location.db";

// Makes what `create` puts into its argument, or nothing.
template <typename Object, typename Create>
auto owned(Object* (*release)(Object*), Create create) {
  Object* object = nullptr;
  return std::unique_ptr<Object, Object* (*)(Object*)>(create(&object) == 0 ? object : nullptr, release);
}

// Linked, libloc would put its libcrypto into every peer of a cluster, and into every command.
uint32_t look_up(Address address) {
  const SharedLibrary library("libloc.so.1", "it needs the package libloc1");
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(kDatabase, "re"), std::fclose);
  const auto context = owned(LIBLOC(loc_unref), LIBLOC(loc_new));
  const auto database = owned(LIBLOC(loc_database_unref), [&](loc_database** made) {
    return file && context ? LIBLOC(loc_database_new)(context.get(), made, file.get()) : -1;
  });
  if (!database) {
    throw std::runtime_error(fmt::format("it cannot read {}, of the package libloc-database", kDatabase));
  }
  const auto network = owned(LIBLOC(loc_network_unref), [&](loc_network** found) {
    return LIBLOC(loc_database_lookup_from_string)(database.get(), host_text(address.host).c_str(), found);
  });
  return network ? LIBLOC(loc_network_get_asn)(network.get()) : 0;
}

}  // namespace

uint32_t provider_of(Address address, Log& log) {
  try {
    const uint32_t provider = look_up(address);
    if (provider != 0) {
      log.info(fmt::format("this peer's provider is AS{}, which counts as its region", provider));
    }
    return provider;
  } catch (const std::runtime_error& error) {
    log.warn(fmt::format("this peer's provider is unknown, so its outage may stop ranges: {}", error.what()));
    return 0;
  }
}

}  // namespace mosaic::app
