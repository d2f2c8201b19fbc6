#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "common/input/input_error.hpp"
#include "common/input/label_list.hpp"
#include "tools/topology/formats.hpp"

namespace plantain {

// An object whose faults are named by their key.
class JsonFields {
 public:
  using Json = nlohmann::json;

  // A key that is not known is refused, unless there is a place to note that it is `ignored`.
  JsonFields(const Json& object, std::initializer_list<std::string_view> known,
             std::set<std::string>* ignored = nullptr)
      : object_(object) {
    if (!object.is_object()) throw InputError("must be an object, in braces");
    for (const auto& field : object.items()) {
      if (std::ranges::count(known, field.key()) != 0) continue;
      if (ignored == nullptr) throw InputError(unknown_name("key", field.key(), known));
      ignored->insert("ignored the " + unknown_name("key", field.key(), known));
    }
  }

  bool is_null(const char* key) const { return required(key).is_null(); }
  bool has(const char* key) const { return object_.contains(key); }

  std::string text(const char* key) const {
    if (!required(key).is_string()) throw InputError(fmt::format("\"{}\" must be a string", key));
    return required(key).get<std::string>();
  }

  std::string one_of(const char* key, std::initializer_list<std::string_view> words) const {
    if (std::ranges::count(words, text(key)) == 0) throw InputError(unknown_name(key, text(key), words));
    return text(key);
  }

  bool boolean(const char* key) const {
    if (!required(key).is_boolean())
      throw InputError(fmt::format("\"{}\" must be true or false, without quotes", key));
    return required(key).get<bool>();
  }

  std::uint32_t whole_number(const char* key, std::uint32_t most) const {
    return whole_number_within(key, as_number(key), 1, most);
  }

  double number(const char* key, double min, double max) const {
    return number_within(key, as_number(key), min, max);
  }

  std::uint32_t cost_or(const char* key, std::uint32_t fallback) const {
    return has(key) ? whole_number(key, kMaxLinkCost) : fallback;
  }

  template <typename Read>
  void for_each(const char* key, Read read) const {
    const Json& items = required(key);
    if (!items.is_array()) throw InputError(fmt::format("\"{}\" must be a list", key));
    for (std::size_t i = 0; i < items.size(); ++i) {
      try {
        read(items[i]);
      } catch (const InputError& error) {
        throw InputError(fmt::format("{}[{}]: {}", key, i, error.what()));
      }
    }
  }

  std::vector<std::string> labels(const char* key, std::size_t most) const {
    std::vector<std::string> names;
    if (!has(key)) return names;
    for_each(key, [&](const Json& item) {
      if (!item.is_string()) throw InputError("must be a string");
      add_label(names, item.get<std::string>(), most);
    });
    return names;
  }

 private:
  double as_number(const char* key) const {
    if (required(key).is_string())
      throw InputError(fmt::format("\"{}\" must be a number, without quotes", key));
    return required(key).is_number() ? required(key).get<double>() : std::nan("");
  }

  const Json& required(const char* key) const {
    if (!has(key)) throw InputError(fmt::format("\"{}\" is missing", key));
    return object_[key];
  }

  const Json& object_;
};

}  // namespace plantain
