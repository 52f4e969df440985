#include "app/http/profile_routes.h"

#include "app/http/filter_parameters.h"
#include "app/http/member_routes.h"
#include "search/notes/profile.h"

namespace mosaic::app {
namespace {

using search::Profile;
using search::PublisherId;

Json describe(const PublisherId& publisher, const Profile& profile) {
  return {{"publisher", search::to_hex(bytes_of(publisher))},
          {"name", profile.name},
          {"url", profile.url},
          {"contact", profile.contact}};
}

Task<Outcome<Profile>> read_unless_blocked(Site* site, PublisherId publisher, Time deadline) {
  if (site->options.blocks->publishers.contains(publisher)) {
    co_return Profile();
  }
  co_return co_await read_profile(&site->node.notes(), publisher, deadline);
}

}  // namespace

Reply get_profile(Call call) {
  const PublisherId publisher = read_publisher(call.parameters, "publisher").value_or(call.site.node.publisher().id());
  require_shown(call, publisher);
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  const Outcome<Profile> profile = co_await read_unless_blocked(&call.site, publisher, call.deadline());
  if (!profile) {
    co_return profile.failure();
  }
  co_return json_response(describe(publisher, *profile));
}

Reply edit_profile(Call call) {
  if (std::optional<Failure> failure = refuse_if_blocked(call)) {
    co_return *failure;
  }
  const search::WriteLimit limit = call.write_limit();
  const PublisherId own = call.site.node.publisher().id();
  Outcome<Profile> profile = co_await read_profile(&call.site.node.notes(), own, limit.deadline);
  if (!profile) {
    co_return profile.failure();
  }
  profile->name = call.parameters.text("name").value_or(profile->name);
  profile->url = call.parameters.text("url").value_or(profile->url);
  profile->contact = call.parameters.text("contact").value_or(profile->contact);
  if (const std::optional<Failure> failure = co_await save_profile(&call.site.node.notes(), *profile, limit)) {
    co_return *failure;
  }
  co_return saved_response(describe(own, *profile));
}

Reply list_profiles(Call call) {
  const std::set<PublisherId> publishers = read_publishers(call.parameters, kMaxProfilesAtOnce);
  for (const PublisherId& publisher : publishers) {
    require_shown(call, publisher);
  }
  if (call.parameters.failure() || publishers.empty()) {
    co_return call.parameters.failure().value_or(bad_request("give the keys as `publisher`, separated by commas"));
  }
  Json profiles = co_await profiles_of({publishers.begin(), publishers.end()}, &call.site, call.deadline());
  co_return json_response({{"profiles", std::move(profiles)}});
}

Task<Json> profiles_of(std::vector<PublisherId> publishers, Site* site, Time deadline) {
  std::vector<PublisherId> asked;
  std::vector<Task<Outcome<Profile>>> reads;
  for (const PublisherId& publisher : publishers) {
    if (asked.size() < kMaxProfilesAtOnce && std::ranges::count(asked, publisher) == 0) {
      asked.push_back(publisher);
      reads.push_back(read_unless_blocked(site, publisher, deadline));
    }
  }
  const std::vector<Outcome<Profile>> profiles = co_await when_all(site->runtime.clock, std::move(reads));
  Json described = Json::object();
  for (size_t i = 0; i < asked.size(); ++i) {
    if (profiles[i]) {
      described[search::to_hex(bytes_of(asked[i]))] = describe(asked[i], *profiles[i]);
    }
  }
  co_return described;
}

}  // namespace mosaic::app
