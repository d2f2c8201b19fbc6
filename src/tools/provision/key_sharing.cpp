#include "tools/provision/key_sharing.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

bool accepts(const RouterSettings& receiver, const RouterSettings& sender) {
  return !sender.keys.empty() && std::ranges::count(receiver.keys, sender.keys.front()) > 0;
}

bool can_talk(const RouterConfig& a, const RouterConfig& b) {
  return (!a.key_file.empty() && a.key_file == b.key_file) ||
         (accepts(a.router, b.router) && accepts(b.router, a.router));
}

}  // namespace

void share_keys(std::span<const RouterConfig* const> deployed, RouterConfig& joining,
                const std::filesystem::path& source) {
  const auto accepts_it = [&](const RouterConfig* other) { return can_talk(*other, joining); };
  if (deployed.empty() || std::ranges::any_of(deployed, accepts_it)) return;
  const RouterConfig& model = *deployed.front();
  if (model.key_file.empty() && !joining.key_file.empty()) {
    throw InputError(source, fmt::format("no router has these keys any more; replace them with those of {}",
                                         in_quotes(model.router.name)));
  }
  joining.key_file = model.key_file;
  joining.router.keys = model.router.keys;
}

}  // namespace plantain
