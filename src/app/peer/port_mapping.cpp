#include "app/peer/port_mapping.h"

#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>
#include <poll.h>
#include <sodium.h>

#include <fstream>
#include <sstream>
#include <string>

#include "app/peer/addresses.h"

namespace mosaic::app {

namespace {

constexpr std::chrono::seconds kLifetime{3600};

class NatPmp final : public MappingProtocol {
 public:
  explicit NatPmp(Address inside) : inside_(inside) {}

  std::optional<PortMapping> map(uint16_t public_port) override { return request(public_port, kLifetime); }
  void unmap(uint16_t /*public_port*/) override { request(0, {}); }

 private:
  // In network order, or zero. The library would open the file, which a confined process cannot.
  uint32_t default_gateway() {
    routes_.clear();
    routes_.seekg(0);
    for (std::string line; std::getline(routes_, line);) {
      std::string device;
      uint32_t destination = 0;
      uint32_t gateway = 0;
      std::istringstream(line) >> device >> std::hex >> destination >> gateway;
      if (destination == 0 && gateway != 0) {
        return gateway;
      }
    }
    return 0;
  }

  std::optional<PortMapping> request(uint16_t public_port, std::chrono::seconds lifetime) {
    const uint32_t gateway = default_gateway();
    if (gateway == 0) {
      return std::nullopt;
    }
    // The library would try for two minutes. This is time for three tries.
    constexpr int kWaits = 5;
    constexpr int kWaitMs = 260;
    natpmp_t client{};
    natpmpresp_t response{};
    int outcome = NATPMP_TRYAGAIN;
    if (initnatpmp(&client, 1, gateway) == 0 &&
        sendnewportmappingrequest(&client, NATPMP_PROTOCOL_UDP, inside_.port, public_port, lifetime.count()) > 0) {
      for (int waits = 0; waits < kWaits && outcome == NATPMP_TRYAGAIN; ++waits) {
        pollfd answer{.fd = client.s, .events = POLLIN};
        poll(&answer, 1, kWaitMs);
        outcome = readnatpmpresponseorretry(&client, &response);
      }
    }
    closenatpmp(&client);
    if (outcome != 0 || response.type != NATPMP_RESPTYPE_UDPPORTMAPPING) {
      return std::nullopt;
    }
    const auto& given = response.pnu.newportmapping;
    return PortMapping{given.mappedpublicport, std::chrono::seconds(given.lifetime)};
  }

  Address inside_;
  std::ifstream routes_{"/proc/net/route"};
};

class Upnp final : public MappingProtocol {
 public:
  explicit Upnp(Address inside) : host_(host_text(inside.host)), port_(std::to_string(inside.port)) {}

  std::optional<PortMapping> map(uint16_t public_port) override {
    constexpr int kTries = 4;
    constexpr int kOnlyPermanentLeasesSupported = 725;
    constexpr uint16_t kFirstDynamicPort = 49152;
    // A router that has restarted may listen elsewhere.
    if (!find_router()) {
      return std::nullopt;
    }
    std::string lifetime = std::to_string(kLifetime.count());
    for (int tries = 0; tries < kTries; ++tries) {
      const int error = UPNP_AddPortMapping(control_url_.c_str(), service_.c_str(), std::to_string(public_port).c_str(),
                                            port_.c_str(), host_.c_str(), "Mosaic", "UDP", nullptr, lifetime.c_str());
      if (error == UPNPCOMMAND_SUCCESS) {
        return PortMapping{public_port, kLifetime};
      }
      // Routers have several codes for a port that is taken.
      if (error == kOnlyPermanentLeasesSupported) {
        lifetime = "0";
      } else {
        public_port = kFirstDynamicPort + randombytes_uniform(UINT16_MAX - kFirstDynamicPort);
      }
    }
    return std::nullopt;
  }

  void unmap(uint16_t public_port) override {
    UPNP_DeletePortMapping(control_url_.c_str(), service_.c_str(), std::to_string(public_port).c_str(), "UDP", nullptr);
  }

 private:
  bool find_router() {
    constexpr int kSearchMs = 1500;
    constexpr int kHops = 2;
    // The second is also what a router behind another counts as. Only a knock tells whether its mapping helps.
    constexpr int kConnected = 1;
    constexpr int kNotConnected = 2;
    const std::unique_ptr<UPNPDev, decltype(&freeUPNPDevlist)> devices(
        upnpDiscover(kSearchMs, host_.c_str(), "", UPNP_LOCAL_PORT_ANY, 0, kHops, nullptr), freeUPNPDevlist);
    UPNPUrls urls{};
    IGDdatas description{};
    const int found = UPNP_GetValidIGD(devices.get(), &urls, &description, nullptr, 0);
    const bool is_router = (found == kConnected || found == kNotConnected) && urls.controlURL != nullptr;
    if (is_router) {
      control_url_ = urls.controlURL;
      service_ = description.first.servicetype;
    }
    FreeUPNPUrls(&urls);
    return is_router;
  }

  std::string host_;
  std::string port_;
  std::string control_url_;
  std::string service_;
};

}  // namespace

std::unique_ptr<MappingProtocol> nat_pmp(Address inside) { return std::make_unique<NatPmp>(inside); }

std::unique_ptr<MappingProtocol> upnp(Address inside) { return std::make_unique<Upnp>(inside); }

}  // namespace mosaic::app
