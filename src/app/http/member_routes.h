// The routes of members, orders and blocks, and what blocks and roles mean for the others.
#pragma once

#include "app/http/routes.h"

namespace mosaic::app {

Reply make_invite(Call call);
Reply list_members(Call call);
Reply list_blocks(Call call);
Reply draft_order(Call call);
Reply submit_order(Call call);

// The handler's answer, or `busy` if that may rest on blocks that were out of date.
Reply answer_by_all_orders(Reply (*handler)(Call), Call call);
// For a peer that has left: tells others of the members that it knows.
Task<> pass_on_members(Site& site);
// Why this peer's role allows no request but to read, or none but to read and publish.
std::optional<Failure> refuse_searcher(const Site& site);
std::optional<Failure> refuse_guest(const Site& site);
// Why this peer may not publish the call's image.
std::optional<Failure> refuse_if_blocked(const Call& call);

}  // namespace mosaic::app
