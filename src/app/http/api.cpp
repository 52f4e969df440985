#include "app/http/api.h"

#include <fmt/format.h>

#include <array>

#include "app/http/member_routes.h"
#include "app/http/profile_routes.h"
#include "app/web/assets.h"
#include "dht/directory/directory.h"
#include "search/records/write_failures.h"

namespace mosaic::app {

namespace {

constexpr std::string_view kIdMark = "{id}";
constexpr size_t kMaxNotesBytes = size_t{8} << 20;
constexpr size_t kMaxVocabularyBytes = size_t{64} << 20;
constexpr Duration kReadTime = 5s;
constexpr Duration kWriteTime = search::Publisher::kTimeLimit;
constexpr Duration kOperationTime = 10min;
constexpr double kSearchesInAWrite = 8;

enum class Body : uint8_t { none, archive, image, notes, order, vocabulary };

struct Route {
  std::string_view method;
  std::string_view path;
  Reply (*handler)(Call);
  std::string_view parameters = "deadline_ms";
  Duration time_limit = kReadTime;
  bool needs_token = false;
  // Otherwise it is answered even before this peer has found its network.
  bool needs_network = true;
  Body body = Body::none;
  // For those that would otherwise hold much memory or others' places at the door.
  size_t most_at_once = SIZE_MAX;
  // Only a route that has them is served on the public port. They leave out what multiplies a request's cost.
  std::optional<std::string_view> public_parameters{};

  bool changes_something() const { return needs_token && method != "GET"; }
  bool heeds_blocks() const {
    return (needs_network && !changes_something()) || handler == publish_image || handler == edit_listing ||
           handler == edit_profile;
  }
};

Reply get_openapi(Call /*call*/) {
  co_return HttpResponse{.body =
// Written by cmake/targets/openapi.cmake.
#include "openapi.inc"
  };
}

constexpr std::array kRoutes = {
    Route{.method = "POST",
          .path = "/v1/search",
          .handler = search_images,
          .parameters = "k related deadline_ms exhaustive max_words min_score region id page publisher mine "
                        "exclude_publisher text rights since profiles",
          .time_limit = search::kDefaultSearchTime,
          .body = Body::image,
          .public_parameters =
              "k related min_score region id page publisher exclude_publisher text rights since profiles"},
    Route{.method = "GET",
          .path = "/v1/images/{id}/copies",
          .handler = find_copies,
          .parameters = "whose deadline_ms",
          .time_limit = search::kDefaultSearchTime},
    Route{.method = "POST",
          .path = "/v1/images",
          .handler = publish_image,
          .parameters = "name title url rights thumbnail replace replaces unless_removed unless_removed_after seen "
                        "page deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true,
          .body = Body::image},
    Route{.method = "GET",
          .path = "/v1/images/{id}",
          .handler = get_image,
          .parameters = "after deadline_ms",
          .public_parameters = "after"},
    Route{.method = "PATCH",
          .path = "/v1/images/{id}",
          .handler = edit_listing,
          .parameters = "name title url rights thumbnail seen deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true},
    Route{.method = "DELETE",
          .path = "/v1/images/{id}",
          .handler = remove_image,
          .parameters = "name version no_successor deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true},
    Route{
        .method = "GET", .path = "/v1/images/{id}/mine", .handler = get_own_listings, .parameters = "name deadline_ms"},
    Route{.method = "GET",
          .path = "/v1/images/{id}/audit",
          .handler = audit_image,
          .time_limit = kWriteTime,
          .most_at_once = 96},
    Route{.method = "GET",
          .path = "/v1/images/{id}/thumbnail",
          .handler = get_thumbnail,
          .parameters = "publisher name deadline_ms",
          .public_parameters = "publisher name"},
    Route{.method = "GET",
          .path = "/v1/listings",
          .handler = list_listings,
          .parameters = "name name_tag removed withdrawn after limit publisher deadline_ms",
          .most_at_once = 128},
    Route{.method = "DELETE",
          .path = "/v1/listings",
          .handler = remove_listings,
          .parameters = "name deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true},
    Route{.method = "GET",
          .path = "/v1/profile",
          .handler = get_profile,
          .parameters = "publisher deadline_ms",
          .public_parameters = "publisher"},
    Route{.method = "PATCH",
          .path = "/v1/profile",
          .handler = edit_profile,
          .parameters = "name url contact deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true},
    Route{.method = "GET",
          .path = "/v1/profiles",
          .handler = list_profiles,
          .parameters = "publisher deadline_ms",
          .time_limit = search::kDefaultSearchTime,
          .most_at_once = 128,
          .public_parameters = "publisher"},
    Route{.method = "GET",
          .path = "/v1/notes",
          .handler = get_notes,
          .parameters = "kind key after deadline_ms",
          .needs_token = true,
          .most_at_once = 128},
    Route{.method = "PUT",
          .path = "/v1/notes",
          .handler = put_notes,
          .time_limit = kWriteTime,
          .needs_token = true,
          .body = Body::notes},
    Route{.method = "GET", .path = "/v1/status", .handler = get_status, .parameters = "detail", .needs_network = false},
    Route{.method = "GET",
          .path = "/v1/token",
          .handler = check_token,
          .parameters = "",
          .needs_token = true,
          .needs_network = false},
    Route{.method = "GET", .path = "/metrics", .handler = get_metrics, .parameters = "", .needs_network = false},
    Route{.method = "GET",
          .path = "/v1/peers",
          .handler = list_peers,
          .parameters = "from limit",
          .needs_network = false,
          .most_at_once = 32},
    Route{.method = "GET",
          .path = "/v1/words",
          .handler = list_words,
          .parameters = "limit deadline_ms",
          .most_at_once = 32},
    Route{.method = "GET",
          .path = "/v1/backup",
          .handler = read_backup,
          .parameters = "part after mine deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true,
          .most_at_once = 32},
    Route{.method = "POST",
          .path = "/v1/restore",
          .handler = restore_items,
          .parameters = "bring_back dry_run deadline_ms",
          .time_limit = kWriteTime,
          .needs_token = true,
          .body = Body::archive},
    Route{.method = "GET", .path = "/v1/vocabulary", .handler = export_words, .parameters = ""},
    Route{.method = "POST",
          .path = "/v1/vocabulary",
          .handler = import_words,
          .time_limit = kOperationTime,
          .needs_token = true,
          .body = Body::vocabulary},
    Route{.method = "POST",
          .path = "/v1/invite",
          .handler = make_invite,
          .parameters = "uses expires_in_s role",
          .needs_token = true,
          .needs_network = false},
    Route{.method = "GET",
          .path = "/v1/members",
          .handler = list_members,
          .parameters = "from",
          .needs_token = true,
          .most_at_once = 4},
    Route{.method = "GET", .path = "/v1/blocks", .handler = list_blocks, .parameters = "lifted", .most_at_once = 4},
    Route{.method = "POST",
          .path = "/v1/orders/draft",
          .handler = draft_order,
          .parameters = "",
          .needs_token = true,
          .body = Body::order,
          .most_at_once = 2},
    Route{.method = "POST",
          .path = "/v1/orders",
          .handler = submit_order,
          .time_limit = search::kMaxSearchTime,
          .needs_token = true,
          .body = Body::order},
    Route{
        .method = "GET", .path = "/v1/upgrade", .handler = get_upgrade, .parameters = "from limit", .most_at_once = 4},
    Route{.method = "POST", .path = "/v1/upgrade", .handler = open_next_level, .needs_token = true},
    Route{.method = "POST",
          .path = "/v1/leave",
          .handler = leave_network,
          .time_limit = kOperationTime,
          .needs_token = true},
    Route{.method = "POST",
          .path = "/v1/recover",
          .handler = force_recovery,
          .parameters = "",
          .needs_token = true,
          .needs_network = false},
    Route{.method = "GET", .path = "/openapi.json", .handler = get_openapi, .parameters = "", .needs_network = false},
};

// What stands in the place of the route's id, which is empty if it has none. Nothing if the path is not the route's.
std::optional<std::string_view> match_path(const Route& route, std::string_view path) {
  const size_t mark = route.path.find(kIdMark);
  if (mark == std::string_view::npos) {
    return path == route.path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(route.path.substr(0, mark))) {
    return std::nullopt;
  }
  const std::string_view id = path.substr(mark, path.find('/', mark) - mark);
  const bool matches = !id.empty() && path.substr(mark + id.size()) == route.path.substr(mark + kIdMark.size());
  return matches ? std::optional(id) : std::nullopt;
}

bool is_get(const HttpRequest& request) { return request.method == "GET" || request.method == "HEAD"; }

std::optional<Asset> asset_for(const HttpRequest& request) {
  return is_get(request) ? find_asset(request.path) : std::nullopt;
}

// Some clients send "{}" or "null" with every POST.
bool says_nothing(std::string body) {
  std::erase_if(body, [](char c) { return std::string_view(" \t\r\n").find(c) != std::string_view::npos; });
  return body.empty() || body == "{}" || body == "null";
}

Failure unknown_route(std::string message) {
  return {.kind = Failure::Kind::not_found, .message = std::move(message), .is_unknown_route = true};
}

Outcome<const Route*> find_route(const HttpRequest& request) {
  std::string other_methods;
  for (const Route& route : kRoutes) {
    if (match_path(route, request.path) && (route.public_parameters || !request.is_public)) {
      if (route.method == (is_get(request) ? std::string_view("GET") : request.method)) {
        return &route;
      }
      other_methods += (other_methods.empty() ? "" : " or ") + std::string(route.method);
    }
  }
  if (request.is_public && other_methods.empty()) {
    return unknown_route("this port serves only searches, an image's listings and thumbnails, and profiles");
  }
  return unknown_route(other_methods.empty()
                           ? fmt::format("there is nothing at {:.200}; /openapi.json lists the routes", request.path)
                           : fmt::format("{:.200} takes {}, not {:.20}", request.path, other_methods, request.method));
}

HttpResponse repeated(bool is_sure) {
  const Failure second_copy{
      Failure::Kind::busy, "another copy of this try may be under way; repeat it once its Mosaic-Not-After has passed"};
  HttpResponse response = HttpResponse::of(is_sure ? second_copy : search::not_saved("the write"));
  response.headers += "Mosaic-Repeated: true\r\n";
  return response;
}

Failure has_left() { return {Failure::Kind::busy, "this peer has left its network; ask another"}; }

}  // namespace

Outcome<BodyLimit> Api::screen(HttpRequest& request) {
  request.has_token = !request.is_public && !request.authorization.empty() && !access_.check_token(request);
  if (std::optional<Failure> failure = request.is_public ? std::nullopt : access_.check_host(request)) {
    return *failure;
  }
  // Other sites may link to the page, which holds no data.
  if (asset_for(request)) {
    return BodyLimit{};
  }
  if (std::optional<Failure> failure = request.is_public ? std::nullopt : Access::check_site(request)) {
    return *failure;
  }
  const Outcome<const Route*> route = find_route(request);
  if (!route) {
    return route.failure();
  }
  if (std::optional<Failure> failure = (*route)->needs_token ? access_.check_token(request) : std::nullopt) {
    return *failure;
  }
  // The peer may stop before it has read the body, and the client would then get no answer.
  if (is_ending_ && (*route)->needs_network) {
    return has_left();
  }
  if ((*route)->handler == search_images) {
    request.proof = std::make_shared<dht::ReadProof>(site_.node.dht().reads());
  }
  switch ((*route)->body) {
    case Body::image:
      return ImageReader::limit_for(request.content_type);
    case Body::notes:
      return BodyLimit{kMaxNotesBytes, "; send fewer notes at once"};
    case Body::archive:
      return BodyLimit{size_t{1} << 20, " for an archive; `mosaic restore` sends a larger one in pieces"};
    case Body::order:
      return BodyLimit{size_t{3} << 20, " for an order"};
    case Body::vocabulary:
      return BodyLimit{kMaxVocabularyBytes, " for a vocabulary"};
    case Body::none:
      break;
  }
  return BodyLimit{1024, "; this request needs no body"};
}

Task<HttpResponse> Api::answer(HttpRequest request) {
  if (const std::optional<Asset> asset = asset_for(request)) {
    static const std::string kPageHeaders =
        fmt::format("Content-Security-Policy: {}\r\nReferrer-Policy: no-referrer\r\n", kContentSecurityPolicy);
    co_return HttpResponse{
        .media_type = asset->content_type, .body = std::string(asset->bytes), .headers = kPageHeaders};
  }
  const Route& route = **find_route(request);
  const Time arrived = site_.runtime.clock.now() - request.waited;
  const double client_share = clients_.count(request.client_name(), route.changes_something() ? kSearchesInAWrite : 1);
  Outcome<HttpResponse> outcome =
      Failure{Failure::Kind::busy, "this peer is answering as many such requests as it can; try again shortly"};
  bool settles_try = false;
  if (is_ending_ && route.needs_network) {
    outcome = has_left();
  } else if (size_t& in_flight = in_flight_[route.handler];
             dht::is_within(route.most_at_once, in_flight, client_share)) {
    ++in_flight;
    outcome = co_await dispatch(std::move(request), client_share, &settles_try);
    --in_flight;
  }
  HttpResponse response = outcome ? std::move(*outcome) : HttpResponse::of(outcome.failure());
  response.settles_try = settles_try;
  const Duration took = site_.runtime.clock.now() - arrived;
  site_.request_times[{route.method, route.path}].add(response.status, took);
  if (route.changes_something()) {
    response.headers += fmt::format("Mosaic-Took: {}\r\n", took / 1ms);
  }
  if (response.afterwards) {
    co_await finish_requests();
  }
  co_return response;
}

// It has no duration, since its last byte may never be read.
void Api::note_busy(const HttpRequest& request) {
  if (const Outcome<const Route*> route = find_route(request)) {
    ++site_.request_times[{(*route)->method, (*route)->path}].by_status[503];
  }
}

Task<> Api::finish_requests() {
  is_ending_ = true;
  Clock& clock = site_.runtime.clock;
  const auto is_idle = [](const auto& route) { return route.second == 0; };
  for (const Time end = clock.now() + search::kMaxSearchTime;
       clock.now() < end && !std::ranges::all_of(in_flight_, is_idle);) {
    co_await Sleep(clock, 20ms);
  }
}

std::string Api::common_headers(std::string_view /*origin*/) const {
  return fmt::format("Mosaic-Clock: {}\r\n", clock_.reading());
}

Reply Api::dispatch(HttpRequest request, double client_share, bool* settles_try) {
  if (request.waited > 0us) {
    site_.node.rpc().note_wait(request.waited);
  }
  const Route& route = **find_route(request);
  Call call{
      .site = site_,
      .parameters = Parameters(request.query, request.is_public ? route.public_parameters.value() : route.parameters),
      .shown = request.is_public ? site_.shown_in_public : search::ListingFilter(),
      .time_limit = route.time_limit,
      .proof = std::move(request.proof),
      .client_share = client_share,
      .charge = [this, client = request.client_name()](uint32_t cost) { clients_.count(client, cost); }};
  if (const std::string_view text = *match_path(route, request.path); !text.empty()) {
    const std::optional<search::ImageId> id = search::ImageId::parse(text);
    if (!id) {
      co_return Failure{Failure::Kind::not_found,
                        fmt::format("no image has the id '{:.80}'; an id is 32 hexadecimal digits", text)};
    }
    call.id = *id;
  }
  if (route.changes_something()) {
    if (std::optional<Failure> failure = route.handler != leave_network ? refuse_searcher(site_) : std::nullopt) {
      co_return *failure;
    }
    const Outcome<Time> not_after = clock_.parse_limit(request.not_after);
    if (!not_after) {
      // The client keeps its id when it adds a clock.
      *settles_try = true;
      co_return not_after.failure();
    }
    call.is_awaited = [&clock = site_.runtime.clock, limit = *not_after, has_gone = request.client_has_gone] {
      return !has_gone() && clock.now() < limit;
    };
    if (!call.is_awaited()) {
      co_return search::abandoned();
    }
  }
  if (route.changes_something() && !request.try_id.empty() && !request.not_after.empty() &&
      site_.node.dht().directory().has_routes()) {
    *settles_try = true;
    const bool may_be_balanced = request.not_after.find(',') != std::string::npos || !request.forwarded_for.empty();
    const Time asked = site_.runtime.clock.now();
    const std::optional<bool> is_first = co_await repeats_.is_first(request.try_id, may_be_balanced);
    if (is_first != true) {
      co_return repeated(is_first.has_value());
    }
    request.waited += site_.runtime.clock.now() - asked;
  }
  if (route.body == Body::none && !says_nothing(request.body)) {
    co_return bad_request("this request takes no body; put its parameters in the URL");
  }
  const bool names_stored_image = call.parameters.text("id") && request.body.empty();
  if (route.body != Body::image) {
    call.body = std::move(request.body);
  } else if (!call.parameters.failure() && !names_stored_image) {
    Outcome<vision::Features> image =
        co_await site_.images.read(std::move(request.content_type), std::move(request.body), &call.parameters,
                                   route.handler == search_images, client_share, request.tenant(), &call.former_ids);
    if (!image) {
      co_return image.failure();
    }
    call.image = std::move(*image);
  }
  const Duration longest = std::max(route.time_limit, search::kMaxSearchTime);
  if (const std::optional<uint64_t> milliseconds = call.parameters.integer("deadline_ms", 1, longest / 1ms)) {
    call.time_limit = std::chrono::milliseconds(*milliseconds);
  }
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  if (route.needs_network && !site_.node.dht().directory().has_routes()) {
    co_return Failure{Failure::Kind::busy, "this peer has not found its network yet; /v1/status says why"};
  }
  // A client in a hurry can be answered busy by a network that is well.
  const bool tells_of_health = route.body == Body::image && call.time_limit >= route.time_limit;
  if (route.changes_something()) {
    // Its time began when it arrived, even if this peer was paused then.
    call.time_limit -= request.waited;
    if (call.time_limit <= 0us || !call.is_awaited()) {
      co_return search::abandoned();
    }
  }
  const std::function<bool()> is_awaited = call.is_awaited;
  Outcome<HttpResponse> response = co_await (route.heeds_blocks() ? answer_by_all_orders(route.handler, std::move(call))
                                                                  : route.handler(std::move(call)));
  if (tells_of_health &&
      (response || (response.failure().kind == Failure::Kind::busy && (!is_awaited || is_awaited())))) {
    site_.health.note_answer(route.needs_token ? HealthWatch::Request::publish : HealthWatch::Request::search,
                             !response);
  }
  co_return response;
}

}  // namespace mosaic::app
