// The routes by which publishers say who they are.
#pragma once

#include <vector>

#include "app/http/json.h"
#include "app/http/routes.h"

namespace mosaic::app {

// Their keys fit the 8 KiB that proxies commonly allow for a URL.
inline constexpr size_t kMaxProfilesAtOnce = 100;

Reply get_profile(Call call);
Reply edit_profile(Call call);
Reply list_profiles(Call call);

// An object with those of the first kMaxProfilesAtOnce publishers, by key. It lacks any that could not be read in time.
Task<Json> profiles_of(std::vector<search::PublisherId> publishers, Site* site, Time deadline);

}  // namespace mosaic::app
