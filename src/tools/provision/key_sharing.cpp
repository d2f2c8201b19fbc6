#include "tools/provision/key_sharing.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

bool accepts(const RouterSettings& receiver, const RouterSettings& sender) {
  return !sender.keys.empty() && std::ranges::count(receiver.keys, sender.keys.front()) > 0;
}

bool have_the_same_keys(const RouterConfig& a, const RouterConfig& b) {
  return (!a.key_file.empty() && a.key_file == b.key_file) ||
         (!a.router.keys.empty() && std::ranges::is_permutation(a.router.keys, b.router.keys));
}

}  // namespace

void share_keys(std::span<const RouterConfig* const> deployed, RouterConfig& joining,
                const std::filesystem::path& source) {
  if (deployed.empty()) return;
  const RouterConfig& model = *deployed.front();
  const bool all_agree = std::ranges::all_of(
      deployed, [&](const RouterConfig* other) { return have_the_same_keys(*other, model); });
  // If they do, being accepted is not enough: a roll may have begun.
  const auto suits = [&](const RouterConfig* other) {
    return have_the_same_keys(*other, joining) ||
           (!all_agree && accepts(other->router, joining.router) && accepts(joining.router, other->router));
  };
  if (std::ranges::any_of(deployed, suits)) return;
  if (model.key_file.empty() && !joining.key_file.empty()) {
    throw InputError(source, fmt::format("no router has these keys any more; replace them with those of {}",
                                         in_quotes(model.router.name)));
  }
  joining.key_file = model.key_file;
  joining.router.keys = model.router.keys;
}

}  // namespace plantain
