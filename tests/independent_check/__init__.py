"""A black-box check of the promises, which shares no code with the product."""
