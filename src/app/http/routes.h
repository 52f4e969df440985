// The handlers of the HTTP routes. api.cpp has the table that leads to them, and docs/openapi.json describes them.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "app/http/image_reader.h"
#include "app/http/parameters.h"
#include "app/http/request_times.h"
#include "app/peer/health.h"
#include "app/peer/probes.h"
#include "search/node.h"

namespace mosaic::members {
class Duties;
}

namespace mosaic::app {

class Relaying;

// What the routes act on.
struct Site {
  Runtime& runtime;
  search::Node& node;
  members::Duties& members;
  Probes& probes;
  const Relaying& relaying;
  HealthWatch& health;
  ImageReader& images;
  search::NodeOptions options;
  // The listings that the public port shows.
  search::ListingFilter shown_in_public;
  // Whether publishes through this peer keep their thumbnails.
  bool thumbnails = true;
  // Ends the peer.
  std::function<void()> stop;
  // Notes on disk that the peer has left, so that a restart does not undo it.
  std::function<void()> note_leaving;
  // At the peer's port, by their first byte.
  std::span<const uint64_t> datagrams_sent;
  RequestTimes request_times{};
  // The vocabulary's file, while anyone is being sent it, and that vocabulary's digest.
  std::weak_ptr<const std::string> exported_words{};
  uint64_t exported_digest = 0;
};

// One request, with all that its route has in common with others already read and checked.
struct Call {
  Site& site;
  Parameters parameters;
  // The listings that its port shows.
  search::ListingFilter shown;
  // For routes with an id in their path.
  search::ImageId id;
  // For routes that take an image. Nothing if a search names a stored one instead.
  std::optional<vision::Features> image;
  // See ImageReader::read.
  std::set<search::ImageId> former_ids;
  // For routes that take any other body.
  std::string body;
  // From `deadline_ms`, or the route's default.
  Duration time_limit{};
  // For routes that change something: false once the client has given up.
  std::function<bool()> is_awaited;
  // See HttpRequest::proof.
  std::shared_ptr<dht::ReadProof> proof;
  // See dht::Admission.
  double client_share = 1;
  // Counts so many further searches against the client.
  std::function<void(uint32_t)> charge;

  Time deadline() const { return site.runtime.clock.now() + time_limit; }
  search::WriteLimit write_limit() const { return {deadline(), is_awaited, client_share}; }
};

using Reply = Task<Outcome<HttpResponse>>;

// image_routes.cpp
Reply publish_image(Call call);
Reply edit_listing(Call call);
Reply search_images(Call call);
Reply find_copies(Call call);
Reply get_image(Call call);
Reply get_own_listings(Call call);
Reply get_thumbnail(Call call);
Reply audit_image(Call call);
Reply remove_image(Call call);
Reply list_listings(Call call);
Reply remove_listings(Call call);

// note_routes.cpp
Reply get_notes(Call call);
Reply put_notes(Call call);

// backup_routes.cpp
Reply read_backup(Call call);
Reply restore_items(Call call);

// network_routes.cpp
Reply list_peers(Call call);
Reply list_words(Call call);
Reply export_words(Call call);
Reply import_words(Call call);
Reply leave_network(Call call);
Reply force_recovery(Call call);
Reply get_upgrade(Call call);
Reply open_next_level(Call call);

// status_routes.cpp
Reply get_status(Call call);
Reply check_token(Call call);
Reply get_metrics(Call call);

}  // namespace mosaic::app
