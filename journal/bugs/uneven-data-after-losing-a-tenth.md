# Uneven data after losing a tenth (open)

In `mosaic-stress lost_and_capped --peers 120 --machines 20` the fullest peer can end with over twice the mean's bytes. Seeds 1 to 6 gave 1.82, 1.79, 2.05, 2.13, 2.25 and 1.95 times at 1015d1dd, and 2.13, 1.76, 2.16, 2.15, 2.21 and 2.05 at d01b0677. That is not traced.
