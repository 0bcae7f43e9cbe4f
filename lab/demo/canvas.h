#pragma once

#include <cairo.h>

#include <cstdint>
#include <initializer_list>
#include <memory>

#include "base/bytes.h"

namespace tidemesh::lab {

enum class Colour : uint32_t {};  // 0xRRGGBB

// `amount` of the way from one colour to the other.
Colour mix(Colour from, Colour to, double amount);

struct Point {
  double x = 0;
  double y = 0;
};

// A 16:9 picture to draw flat shapes on. Whatever its size in pixels, it is 640 by 360 in drawing units.
class Canvas {
 public:
  static constexpr double kWidth = 640;
  static constexpr double kHeight = 360;

  explicit Canvas(int height_px);

  int width_px() const { return cairo_image_surface_get_width(surface_.get()); }
  int height_px() const { return cairo_image_surface_get_height(surface_.get()); }

  // Later shapes are drawn about `origin`, turned by `radians` and scaled.
  void place(Point origin, double radians = 0, double scale = 1);
  void copy(const Canvas& other);  // scaled to fit
  void wash(Colour top, Colour bottom);
  void box(Colour colour, Point corner, Point size, double rounding = 0);
  void oval(Colour colour, Point centre, Point radii);
  // A smooth closed shape, and a smooth open line, that bend towards each point in turn.
  void blob(Colour colour, std::initializer_list<Point> points);
  void line(Colour colour, double width, std::initializer_list<Point> points);
  void ring(Colour colour, double width, Point centre, double radius);

  // The picture as a video encoder takes it: planes of Y, U and V, by BT.601.
  void to_i420(Bytes& out) const;

 private:
  void use(Colour colour);
  void bend(Point towards, Point to);

  std::unique_ptr<cairo_surface_t, decltype(&cairo_surface_destroy)> surface_;
  std::unique_ptr<cairo_t, decltype(&cairo_destroy)> pen_;
};

}  // namespace tidemesh::lab
