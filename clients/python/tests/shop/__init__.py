"""A Django project with one application, which the tests serve."""
