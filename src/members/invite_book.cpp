#include "members/invite_book.h"

#include "dht/reads/reads.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

constexpr dht::ServiceId kInviteService{15};
constexpr dht::Version kUsed{2};
constexpr dht::Version kExpelled{4};

dht::Key key_of(const InviteId& invite) { return ByteReader(bytes_of(invite)).read<dht::Key>(); }

std::string entry_name(const MemberId& member) { return std::string(1, kInviteUseKind).append(bytes_of(member)); }

}  // namespace

InviteBook::InviteBook(dht::Dht& dht, storage::DiskStore& store) : dht_(dht) {
  const auto answer = [&store](dht::Key key, std::string_view /*question*/, std::string& out) {
    bool has_ended = false;
    std::string members;
    store.scan_prefix(key, std::string(1, kInviteUseKind), [&](const dht::Entry& use) {
      has_ended |= use.version == kExpelled;
      members += use.name.substr(1);
      return true;
    });
    out.append(1, has_ended ? 1 : 0).append(members);
  };
  dht.reads().serve(kInviteService, {.answer = answer, .must_be_confirmed = true});
}

Task<std::optional<InviteUses>> InviteBook::read(InviteId invite, Time deadline) {
  const std::optional<std::string> answer = co_await dht_.reads().read(kInviteService, key_of(invite), {}, deadline);
  if (!answer || answer->empty()) {
    co_return std::nullopt;
  }
  const auto members = list_in<MemberId>(std::string_view(*answer).substr(1));
  co_return InviteUses{{members.begin(), members.end()}, answer->front() != 0};
}

Task<bool> InviteBook::save_uses(InviteId invite, std::vector<MemberId> members, Time deadline) {
  dht::Batch entries;
  for (const MemberId& member : members) {
    entries.add({key_of(invite), entry_name(member), kUsed, {}});
  }
  co_return co_await save(std::move(entries), deadline);
}

Task<bool> InviteBook::save_expelled(std::vector<Standing> expelled, Time deadline) {
  dht::Batch entries;
  for (const Standing& one : expelled) {
    if (one.invite != kStandingInvite) {
      entries.add({key_of(one.invite), entry_name(one.member), kExpelled, {}});
    }
  }
  co_return co_await save(std::move(entries), deadline);
}

Task<bool> InviteBook::save(dht::Batch entries, Time deadline) {
  if (entries.empty()) {
    co_return true;
  }
  const dht::WriteResult result = co_await dht_.write(std::move(entries), {.deadline = deadline});
  co_return result.status == dht::WriteResult::Status::saved;
}

}  // namespace mosaic::members
