#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "app/http/dates.h"
#include "app/http/filter_parameters.h"
#include "app/http/json.h"
#include "app/http/member_routes.h"
#include "app/http/profile_routes.h"
#include "search/hex.h"

namespace mosaic::app {

namespace {

// To four places, and never up to 1: only the identical image scores that.
double shortened(double fraction) { return std::floor(fraction * 1e4) / 1e4; }

void add_label(Json& object, const search::Label& label) {
  object["name"] = label.name;
  object["title"] = label.title;
  object["url"] = label.url;
  object["rights"] = label.rights;
}

void add_date(Json& listing, search::Stamp date) {
  if (date != search::Stamp::none) {
    listing["published_at"] = date_text(date);
  }
}

void add_listings(Json& image, const search::Record& record) {
  std::vector<std::reference_wrapper<const search::Listing>> by_date(record.listings.begin(), record.listings.end());
  std::ranges::sort(by_date, {}, [](const search::Listing& listing) { return std::pair(listing.date, &listing); });
  Json& described = image["listings"] = Json::array();
  for (const search::Listing& listing : by_date) {
    Json& object = described.emplace_back();
    add_label(object, listing.label);
    object["publisher"] = search::to_hex(bytes_of(listing.publisher));
    add_date(object, listing.date);
  }
  if (record.has_more_listings) {
    image["more_listings"] = true;
  }
  if (!record.next.empty()) {
    image["next"] = search::to_hex(record.next);
  }
}

Json describe(const search::Region& region) {
  Json object;
  object["x"] = shortened(region.x);
  object["y"] = shortened(region.y);
  object["width"] = shortened(region.width);
  object["height"] = shortened(region.height);
  return object;
}

Json describe(const search::SearchResult& result) {
  constexpr std::array kMatchNames = {"identical", "copy", "similar", "related"};
  Json object;
  object["id"] = result.record.id.text();
  object["score"] = shortened(result.score);
  object["match"] = kMatchNames.at(static_cast<size_t>(result.match));
  object["matched_descriptors"] = result.matched_descriptors;
  if (result.placement) {
    object["mirrored"] = result.placement->mirrored;
    object["query_area"] = describe(result.placement->in_query);
    object["result_area"] = describe(result.placement->in_result);
  }
  if (result.record.width > 0) {
    object["width"] = result.record.width;
    object["height"] = result.record.height;
  }
  add_listings(object, result.record);
  return object;
}

Json describe(const search::SearchAnswer& answer) {
  Json results = Json::array();
  for (const search::SearchResult& result : answer.results) {
    results.push_back(describe(result));
  }
  Json object;
  object["results"] = std::move(results);
  object["partial"] = answer.partial();
  object["coverage"] = answer.coverage();
  Json& words = object["words"];
  words["total"] = answer.words.total();
  words["answered"] = answer.words.answered;
  words["pruned"] = answer.words.pruned;
  words["failed"] = answer.words.failed;
  object["unverified"] = answer.unverified;
  if (answer.views > 1) {
    object["views"] = answer.views;
  }
  return object;
}

std::vector<search::PublisherId> publishers_in(const search::SearchAnswer& answer) {
  std::vector<search::PublisherId> publishers;
  for (const search::SearchResult& result : answer.results) {
    std::ranges::transform(result.record.listings, std::back_inserter(publishers), &search::Listing::publisher);
  }
  return publishers;
}

Outcome<HttpResponse> respond(const Outcome<search::Removal>& removal) {
  if (!removal) {
    return removal.failure();
  }
  Json answer = {{"removed", removal->removed}, {"other_listings", removal->other_listings}};
  if (removal->has_uncounted_listings) {
    answer["more_listings"] = true;
  }
  return saved_response(answer);
}

std::optional<search::Rank> read_version(Parameters& parameters, std::string_view name) {
  return parameters.parsed(name, "a version that GET /v1/images/ID/mine gave", search::Rank::parse);
}

search::ListingEdit read_edit(Parameters& parameters) {
  return {.name = parameters.text("name").value_or(""),
          .title = parameters.text("title"),
          .url = parameters.text("url"),
          .rights = parameters.text("rights"),
          .withdraws_thumbnail =
              parameters.text("thumbnail") ? std::optional(!parameters.flag("thumbnail")) : std::nullopt};
}

template <typename T>
std::optional<std::set<T>> parse_some(std::string_view text) {
  return parse_list(text, search::kTombstonesAtOnce, T::parse);
}

std::optional<std::set<search::Rank>> parse_versions(std::string_view text) {
  return text.empty() ? std::set<search::Rank>() : parse_some<search::Rank>(text);
}

std::optional<std::set<search::Rank>> read_seen(Parameters& parameters) {
  return parameters.parsed("seen", fmt::format("up to {} versions, separated by commas", search::kTombstonesAtOnce),
                           parse_versions);
}

// Tells which page was read, if the file has others.
Json with_paging(Json answer, const vision::Paging& paging) {
  if (paging.pages > 1) {
    answer["page"] = paging.page;
    answer["pages"] = paging.pages;
  }
  return answer;
}

// The picture's former ids that are listed under the name. Fails if one is blocked, or if its listing has ended and the
// present id has none.
Task<Outcome<std::set<search::ImageId>>> listed_former_ids(const Call* call, std::string name) {
  search::Publisher& publisher = call->site.node.publisher();
  const Time deadline = call->deadline();
  const auto is_listed = [&](const search::Record& record) {
    return std::ranges::any_of(record.own.listings, [&](const auto& listing) { return listing.label.name == name; });
  };
  std::set<search::ImageId> listed;
  bool has_ended = false;
  for (const search::ImageId id : call->former_ids) {
    if (call->site.options.blocks->images.contains(id)) {
      co_return Failure{Failure::Kind::forbidden,
                        "the stewards have blocked this image, under its former id " + id.text()};
    }
    const Outcome<search::Record> record = co_await publisher.read_own(id, name, deadline);
    if (!record) {
      co_return record.failure();
    }
    if (is_listed(*record)) {
      listed.insert(id);
    }
    has_ended |= record->own.removed || record->own.name_removed;
  }
  if (has_ended && listed.empty()) {
    const Outcome<search::Record> present =
        co_await publisher.read_own(search::ImageId::of(call->image->descriptors), name, deadline);
    if (!present) {
      co_return present.failure();
    }
    if (!is_listed(*present)) {
      co_return Failure{Failure::Kind::not_found,
                        "this listing was removed under its former id; leave out unless_removed to bring it back"};
    }
  }
  co_return listed;
}

}  // namespace

Reply publish_image(Call call) {
  search::ListingEdit edit = read_edit(call.parameters);
  edit.unless_removed_after = read_version(call.parameters, "unless_removed_after");
  edit.unless_removed = call.parameters.flag("unless_removed") || edit.unless_removed_after;
  auto only = call.parameters.parsed("replaces",
                                     fmt::format("1 to {} images' ids, separated by commas", search::kTombstonesAtOnce),
                                     parse_some<search::ImageId>);
  edit.seen = read_seen(call.parameters);
  const bool replace = call.parameters.flag("replace") || only;
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  if (edit.seen && (replace || edit.unless_removed)) {
    co_return bad_request("seen cannot be combined with a replacement or with unless_removed");
  }
  if (replace && edit.name.empty()) {
    co_return bad_request("a replacement needs a name, to tell which earlier listings this one replaces");
  }
  if (std::optional<Failure> failure = refuse_if_blocked(call)) {
    co_return *failure;
  }
  if (!call.site.thumbnails) {
    edit.withdraws_thumbnail = true;
  }
  search::Publisher& publisher = call.site.node.publisher();
  const vision::Paging paging = call.image->paging;
  if (replace && !only && paging.pages > 1 && !paging.is_animation && !call.parameters.text("page")) {
    co_return bad_request(fmt::format(
        "the file has {} pages, and replace=true would put one of them in the place of all; give each page its "
        "`page` and a name of its own",
        paging.pages));
  }
  std::set<search::ImageId> moves_from;
  if (!call.former_ids.empty()) {
    const Time deadline = call.deadline();
    const Outcome<std::set<search::ImageId>> former = co_await listed_former_ids(&call, edit.name);
    if (!former) {
      co_return former.failure();
    }
    call.time_limit = deadline - call.site.runtime.clock.now();
    moves_from = *former;
    if (!replace && !moves_from.empty() && !edit.name.empty()) {
      only = moves_from;
    }
  }
  if (replace || only) {
    const auto published = co_await publisher.replace(std::move(*call.image), std::move(edit), call.write_limit(),
                                                      std::move(only), std::move(moves_from));
    if (!published) {
      co_return published.failure();
    }
    co_return saved_response(with_paging({{"id", published->id.text()}, {"replaced", published->replaced}}, paging));
  }
  const auto id = co_await publisher.publish(std::move(*call.image), std::move(edit), call.write_limit());
  if (!id) {
    co_return id.failure();
  }
  co_return saved_response(with_paging({{"id", id->text()}}, paging));
}

Reply edit_listing(Call call) {
  search::ListingEdit edit = read_edit(call.parameters);
  edit.seen = read_seen(call.parameters);
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  if (std::optional<Failure> failure = refuse_if_blocked(call)) {
    co_return *failure;
  }
  const auto published = co_await call.site.node.publisher().amend(call.id, std::move(edit), call.write_limit());
  if (!published) {
    co_return published.failure();
  }
  Json answer = {{"id", published->id.text()}};
  add_label(answer, published->label);
  co_return saved_response(answer);
}

Reply search_images(Call call) {
  Parameters& parameters = call.parameters;
  search::Query query{.client_share = call.client_share};
  search::SearchOptions& options = query.options;
  options.k = parameters.integer("k", 1, search::kMaxResults).value_or(options.k);
  options.time_limit = call.time_limit;
  options.exhaustive = parameters.flag("exhaustive");
  options.related = parameters.flag("related");
  options.max_words = parameters.integer("max_words", 1, vision::kMaxDescriptors);
  options.min_score = parameters.fraction("min_score").value_or(options.min_score);
  options.region =
      parameters.parsed("region", "x,y,width,height, in fractions of the picture from 0 to 1", parse_region);
  if (options.region && options.region->is_all_of_picture()) {
    options.region.reset();
  }
  options.filter = read_filter(call);
  const bool wants_profiles = parameters.flag("profiles");
  const Time deadline = call.deadline();
  const auto id = parameters.parsed("id", "an image's 32 hexadecimal digits", search::ImageId::parse);
  if (parameters.failure()) {
    co_return *parameters.failure();
  }
  if (id && call.image) {
    co_return bad_request("give either an id or an image in the body, not both");
  }
  const vision::Paging paging = call.image ? call.image->paging : vision::Paging{};
  if (id) {
    query.image = *id;
  } else {
    // The extractor has cut it out.
    if (call.image->area != search::Region::whole()) {
      options.region.reset();
    }
    query.image = std::move(*call.image);
  }
  query.proof = std::move(call.proof);
  const Outcome<search::SearchAnswer> answer = co_await call.site.node.searcher().search(std::move(query));
  if (!answer) {
    co_return answer.failure();
  }
  call.charge(answer->further_cost);
  Json described = with_paging(describe(*answer), paging);
  if (wants_profiles) {
    described["profiles"] = co_await profiles_of(publishers_in(*answer), &call.site, deadline);
  }
  co_return json_response(described);
}

Reply find_copies(Call call) {
  const auto only_mine = call.parameters.parsed("whose", "mine or others", [](std::string_view whose) {
    return whose == "mine" || whose == "others" ? std::optional(whose == "mine") : std::nullopt;
  });
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  const search::PublisherId own = call.site.node.publisher().id();
  search::Query query{.client_share = call.client_share};
  query.image = call.id;
  query.options.k = search::kMaxResults;
  query.options.min_score = search::kLeastCopyScore;
  query.options.time_limit = call.time_limit;
  query.options.filter.excluded_publisher = only_mine == false ? std::optional(own) : std::nullopt;
  Outcome<search::SearchAnswer> answer = co_await call.site.node.searcher().search(std::move(query));
  if (!answer) {
    co_return answer.failure();
  }
  call.charge(answer->further_cost);
  bool is_partial = answer->partial() || answer->results.size() == search::kMaxResults;
  Json results = Json::array();
  for (search::SearchResult& result : answer->results) {
    std::vector<search::Listing>& listings = result.record.listings;
    const bool is_listed_once =
        result.record.id == call.id && std::ranges::count(listings, own, &search::Listing::publisher) == 1;
    std::erase_if(listings, [&](const search::Listing& listing) {
      return listing.publisher == own ? is_listed_once : only_mine == true;
    });
    // It then has one listing of each publisher, which may hide duplicates.
    is_partial |= result.record.has_more_listings && is_listed_once;
    if (!listings.empty()) {
      results.push_back(describe(result));
    }
  }
  co_return json_response({{"results", std::move(results)}, {"partial", is_partial}});
}

Reply get_image(Call call) {
  search::RecordQuery query = search::RecordQuery::of(call.id);
  query.filter = &call.shown;
  query.after = call.parameters.text("after");
  if (!query.after.value_or("").empty()) {
    const auto slot =
        call.parameters.parsed("after", "the `next` of an earlier page", search::from_hex<search::layout::Slot>);
    if (!slot) {
      co_return *call.parameters.failure();
    }
    query.after = bytes_of(*slot);
  }
  const Time deadline = call.deadline();
  Outcome<search::Record> record = co_await call.site.node.get_live(query, deadline);
  if (!record && record.failure().kind == Failure::Kind::not_found && !query.after.value_or("").empty()) {
    // Only the listings of this page may have gone.
    query.after.reset();
    record = co_await call.site.node.get_live(query, deadline);
    if (record) {
      record->listings.clear();
      record->has_more_listings = false;
    }
  }
  if (!record) {
    co_return record.failure();
  }
  Json answer = {{"id", record->id.text()}};
  add_listings(answer, *record);
  answer.update({{"descriptors", record->descriptor_count},
                 {"has_keypoints", record->has_keypoints},
                 {"width", record->width},
                 {"height", record->height}});
  co_return json_response(answer);
}

Reply get_own_listings(Call call) {
  const std::optional<std::string> name = call.parameters.text("name");
  const Outcome<search::Record> record = co_await call.site.node.publisher().read_own(call.id, name, call.deadline());
  if (!record) {
    co_return record.failure();
  }
  const search::OwnState& own = record->own;
  Json listings = Json::array();
  std::vector<search::OwnListing> latest_first = own.listings;
  std::ranges::stable_sort(latest_first, std::greater(), &search::OwnListing::version);
  for (const search::OwnListing& listing : latest_first) {
    Json& object = listings.emplace_back();
    add_label(object, listing.label);
    object["has_thumbnail"] = listing.has_thumbnail;
    object["thumbnail_withdrawn"] = listing.label.thumbnail_withdrawn;
    object["done"] = listing.done;
    object["version"] = listing.rank.text();
  }
  Json ended = Json::array();
  for (const search::OwnEnding& ending : own.ended) {
    ended.push_back({{"name_tag", search::to_hex(bytes_of(ending.name))},
                     {"version", ending.rank.text()},
                     {"replaced", ending.replaced}});
    if (ending.beneath.thumbnail_withdrawn) {
      ended.back()["thumbnail_withdrawn"] = true;
    }
  }
  Json answer = {{"id", call.id.text()},
                 {"listings", std::move(listings)},
                 {"other_listings", record->counted_listings - own.listings.size()},
                 {"ended", std::move(ended)},
                 {"removed", own.removed},
                 {"any_name_removed", own.any_name_removed}};
  if (record->has_uncounted_listings) {
    answer["more_listings"] = true;
  }
  if (own.removed_at) {
    answer["removed_version"] = own.removed_at->text();
  }
  if (name) {
    answer["name_removed"] = own.name_removed;
    answer["name_tag"] = search::to_hex(bytes_of(search::layout::tag_of(*name)));
  }
  co_return json_response(answer);
}

Reply get_thumbnail(Call call) {
  const std::optional<search::PublisherId> publisher = read_publisher(call.parameters, "publisher");
  if (publisher) {
    require_shown(call, *publisher);
  }
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  Outcome<std::string> thumbnail =
      co_await call.site.node.thumbnail(call.id, publisher, call.parameters.text("name"), call.deadline(), call.shown);
  if (!thumbnail) {
    co_return thumbnail.failure();
  }
  co_return HttpResponse{.media_type = "image/jpeg", .body = std::move(*thumbnail)};
}

Reply audit_image(Call call) {
  const Outcome<index::Audit> audit = co_await call.site.node.audit(call.id, call.deadline());
  if (!audit) {
    co_return audit.failure();
  }
  co_return json_response(
      {{"postings", audit->postings}, {"min_copies", audit->min_copies}, {"min_machines", audit->min_machines}});
}

Reply remove_image(Call call) {
  const std::optional<std::string> name = call.parameters.text("name");
  const std::optional<search::Rank> version = read_version(call.parameters, "version");
  const bool without_successor = call.parameters.flag("no_successor");
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  search::Publisher& publisher = call.site.node.publisher();
  if (!version) {
    co_return respond(co_await publisher.remove(call.id, name, call.write_limit()));
  }
  if (!name) {
    co_return bad_request("a version belongs to one listing; give its name too");
  }
  co_return respond(co_await publisher.supersede(call.id, *name, *version, call.write_limit(), without_successor));
}

Reply list_listings(Call call) {
  using Items = search::CatalogueQuery::Items;
  constexpr size_t kMost = search::CatalogueQuery::kMaxItems;
  const search::CatalogueQuery query{
      .publisher = read_publisher(call.parameters, "publisher").value_or(call.site.node.publisher().id()),
      .name = call.parameters.text("name"),
      .name_tag = call.parameters.parsed("name_tag", "16 hexadecimal digits", search::from_hex<search::layout::Tag>),
      .after = call.parameters.text("after").value_or(""),
      .limit = call.parameters.integer("limit", 1, kMost).value_or(kMost),
      .items = call.parameters.flag("removed")     ? Items::removals
               : call.parameters.flag("withdrawn") ? Items::withdrawals
                                                   : Items::listings,
      .finds_lost = true};
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  const Outcome<search::CataloguePage> page = co_await call.site.node.catalogues().list(query, call.deadline());
  if (!page) {
    co_return page.failure();
  }
  Json listings = Json::array();
  // A publisher still sees its own, so that it can remove them.
  const bool is_own = query.publisher == call.site.node.publisher().id();
  for (const search::CatalogueItem& item : page->items) {
    if (!is_own && call.site.options.blocks->hide(item.id, query.publisher)) {
      continue;
    }
    Json& object = listings.emplace_back();
    object["id"] = item.id.text();
    add_label(object, item.label);
    add_date(object, item.date);
    if (query.items == Items::removals) {
      object["name_tag"] = search::to_hex(bytes_of(item.name));
    }
    if (item.label.thumbnail_withdrawn) {
      object["thumbnail_withdrawn"] = true;
    }
    if (item.lost) {
      object["lost"] = true;
    }
  }
  Json answer = {{"publisher", search::to_hex(bytes_of(query.publisher))},
                 {"listings", std::move(listings)},
                 {"next", page->next}};
  if (page->partial) {
    answer["partial"] = true;
  }
  co_return json_response(answer);
}

Reply remove_listings(Call call) {
  const std::optional<std::string> name = call.parameters.text("name");
  if (!name) {
    co_return bad_request("give the name of the listings to remove");
  }
  const auto removal = co_await call.site.node.publisher().remove_named(*name, call.write_limit());
  if (removal && !removal->wrote) {
    co_return Failure{Failure::Kind::not_found, "you have no listing of that name; GET /v1/listings shows your names"};
  }
  co_return respond(removal);
}

}  // namespace mosaic::app
