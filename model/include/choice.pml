/* Assigns each value of low..high to variable, one in each branch of the search. */
inline choose_value(variable, low, high) {
  variable = low;
  do
  :: variable < (high) -> variable++
  :: break
  od
}

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
