package dev.fencecache.workload.traffic;

/**
 * The paged lists of a {@link Catalog}. Department 0 has a fifth of the products, and the sizes of
 * up to 999 others follow Zipf's law. Each page has one group of products, in a changing order, so
 * the checker knows which products it must show. Thread-safe.
 */
public record Departments(int productCount) {
  private static final int PAGE_SIZE = Catalog.PRODUCTS_PER_GROUP;
  private static final int MAX_PAGE_COUNT = 20;
  private static final int DEPARTMENT_COUNT = 1000;
  private static final double LARGEST_SHARE = 0.2;

  public int findDepartment(int product) {
    double share = (double) (product / PAGE_SIZE * PAGE_SIZE) / productCount;
    return share < LARGEST_SHARE
        ? 0
        : (int) StrictMath.pow(DEPARTMENT_COUNT, (share - LARGEST_SHARE) / (1 - LARGEST_SHARE));
  }

  /** Counts from 1, also beyond the pages that are served. */
  public int findPage(int product) {
    return 1 + (product - findFirstProduct(findDepartment(product))) / PAGE_SIZE;
  }

  public int countProducts(int department) {
    return findFirstProduct(department + 1) - findFirstProduct(department);
  }

  /** Returns {@code product} if its page is served, or else one of its department whose page is. */
  int findShownProduct(int product) {
    int firstProduct = findFirstProduct(findDepartment(product));
    return firstProduct + (product - firstProduct) % (MAX_PAGE_COUNT * PAGE_SIZE);
  }

  private int findFirstProduct(int department) {
    int low = 0;
    int high = productCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (findDepartment(middle) < department) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
